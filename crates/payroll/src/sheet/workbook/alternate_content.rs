//! Selects one branch of each `mc:AlternateContent` (ECMA-376 part 3). Its branches stand for the
//! same elements, so reading all of them would shift the indexes of the later ones.

use super::package::Node;

#[derive(Clone, Copy, PartialEq)]
pub enum Branch {
    /// What the program that wrote the file shows.
    FirstChoice,
    /// What a program without its extensions shows.
    Fallback,
}

pub struct BranchFilter {
    branch: Branch,
    /// The number of open elements within the branch that is being skipped.
    skipped_depth: usize,
    /// Whether the previous sibling is the selected branch.
    is_after_selection: bool,
    pub has_skipped_branch: bool,
}

impl BranchFilter {
    pub fn new(branch: Branch) -> Self {
        Self { branch, skipped_depth: 0, is_after_selection: false, has_skipped_branch: false }
    }

    /// Returns whether `node` is in another branch. Must get every node, in document order.
    pub fn skip_node(&mut self, node: &Node) -> bool {
        let was_skipping = self.skipped_depth > 0;
        match *node {
            Node::Start(..) if was_skipping => self.skipped_depth += 1,
            Node::End(_) if was_skipping => self.skipped_depth -= 1,
            Node::Start(name @ ("Choice" | "Fallback"), _)
                if self.is_after_selection
                    || (name == "Choice" && self.branch == Branch::Fallback) =>
            {
                (self.skipped_depth, self.has_skipped_branch) = (1, true);
            }
            Node::End("Choice") => self.is_after_selection = true,
            Node::End("AlternateContent") => self.is_after_selection = false,
            _ => {}
        }
        was_skipping || self.skipped_depth > 0
    }
}
