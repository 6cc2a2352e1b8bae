//! The arrangement of nodes that keeps a large cluster from needing a connection per pair.

use crate::NodeId;

/// Clusters with more members than this use the grid (journal/transport.md).
pub const DIRECT_NODE_COUNT_MAX: usize = 32;

/// Nodes in rows of equal width. Any two nodes share a row or a column with two others.
#[derive(Clone, Copy, Debug)]
pub struct Grid {
    width: u32,
}

impl Grid {
    /// `node_count` includes removed nodes, whose positions stay empty.
    pub fn new(node_count: usize) -> Self {
        Self { width: (node_count as u32).saturating_sub(1).isqrt() + 1 }
    }

    pub fn get_row(self, node: NodeId) -> u32 {
        node / self.width
    }

    pub fn are_neighbors(self, a: NodeId, b: NodeId) -> bool {
        self.get_row(a) == self.get_row(b) || a % self.width == b % self.width
    }

    /// Returns the position in the row of `row_node` and the column of `column_node`.
    pub fn get_corner(self, row_node: NodeId, column_node: NodeId) -> NodeId {
        row_node - row_node % self.width + column_node % self.width
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_existing_corner_connects_any_two_nodes() {
        for node_count in [2, 7, 33, 100] {
            let grid = Grid::new(node_count as usize);
            for (a, b) in (0..node_count).flat_map(|a| (0..node_count).map(move |b| (a, b))) {
                let corner = grid.get_corner(a, b).min(grid.get_corner(b, a));
                assert!(corner < node_count);
                assert!(grid.are_neighbors(a, corner) && grid.are_neighbors(corner, b));
            }
        }
    }
}
