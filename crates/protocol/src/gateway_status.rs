//! The transfers that a node's gateway sheds before they reach their shard's leader.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{AdmissionStatus, Extension, NodeStatus, ShardId};

/// Has only the shards for which the gateway has shed something.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GatewayShedding(pub BTreeMap<ShardId, AdmissionStatus>);

impl Extension for GatewayShedding {
    const TAG: u32 = 130;
}

impl NodeStatus {
    pub fn get_gateway_shedding(&self) -> GatewayShedding {
        self.extensions.get().ok().flatten().unwrap_or_default()
    }
}

/// Adds what all gateways have shed to the status of each shard's leader. A gateway's window keeps
/// the leader's queue short, so an overload through HTTP may never make the leader shed.
pub fn merge_gateway_shedding(mut statuses: Vec<&mut NodeStatus>) {
    let mut totals = BTreeMap::<ShardId, AdmissionStatus>::new();
    for (shard, shed) in statuses.iter().flat_map(|status| status.get_gateway_shedding().0) {
        totals.entry(shard).or_default().add_shed(shed);
    }
    for replica in statuses.iter_mut().flat_map(|status| &mut status.replicas) {
        if let Some((load, &total)) = replica.load.as_mut().zip(totals.get(&replica.shard)) {
            load.admission.add_shed(total);
        }
    }
}

impl AdmissionStatus {
    fn add_shed(&mut self, other: Self) {
        self.shed_count += other.shed_count;
        self.is_shedding |= other.is_shedding;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ReplicaStatus, ShardLoad};

    fn create_shed(shed_count: u64, is_shedding: bool) -> AdmissionStatus {
        AdmissionStatus { queueing_delay_us: 0, shed_count, is_shedding }
    }

    #[test]
    fn a_leader_reports_what_every_gateway_has_shed_for_its_shard() {
        let mut statuses = [(5, false), (7, true)].map(|(shed_count, is_shedding)| {
            let mut status = NodeStatus::default();
            let shedding = GatewayShedding([(1, create_shed(shed_count, is_shedding))].into());
            status.extensions.insert(&shedding);
            status
        });
        let load = ShardLoad { admission: create_shed(100, false), ..ShardLoad::default() };
        let create_leader =
            |shard| ReplicaStatus { shard, load: Some(load.clone()), ..ReplicaStatus::default() };
        statuses[0].replicas = vec![create_leader(0), create_leader(1)];

        merge_gateway_shedding(statuses.iter_mut().collect());

        let loads = statuses[0].replicas.iter().flat_map(|replica| &replica.load);
        let admissions = Vec::from_iter(loads.map(|load| load.admission));
        assert_eq!(admissions, [create_shed(100, false), create_shed(112, true)]);
    }
}
