//! The registry in the test kit: whole nodes, simulated, under faults, splits and moves.

use registry::{Action, AllInstances, Command, INSTANCES, Instance, Lookup, Registry};
use stratum::prelude::*;
use stratum_sim::kit::{DATASET, Kit, Sim};

fn service(sim: &Sim) -> Partition {
    Partition::new(DATASET, format!("service {}", sim.below(6)))
}

/// There are few IDs and addresses, so that commands meet, and short TTLs, so that timers fire.
fn command(sim: &Sim, _replies: &[Instance]) -> Command {
    let action = match sim.below(4) {
        0 => Action::Renew,
        1 => Action::Deregister,
        _ => Action::Register(Instance {
            address: format!("host {}", sim.below(2)),
            metadata: [("zone".into(), "a".into())].into(),
            ttl_seconds: if sim.chance(0.3) { 3600 } else { 1 + sim.below(3) as u32 },
        }),
    };
    Command { service: service(sim), id: format!("instance {}", sim.below(3)), action }
}

#[test]
fn the_registry_passes_the_test_kit() {
    Kit::new(|| Registry, command)
        .reading(|sim| Lookup(service(sim)))
        .listing(|_| AllInstances)
        .watching(|sim| match sim.chance(0.7) {
            true => INSTANCES.dataset_prefix(DATASET),
            false => INSTANCES.partition_prefix(&service(sim)),
        })
        .check(0..24);
}
