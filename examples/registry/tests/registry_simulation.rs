//! The registry in the test kit: whole nodes, simulated, under faults, splits and moves.

use outside_layers::compression::Compression;
use outside_layers::tenant_quota::TenantQuota;
use registry::{Action, AllInstances, Command, INSTANCES, Instance, Lookup, Registry};
use stratum::prelude::*;
use stratum_sim::kit::{CLIENTS, DATASET, Kit, Sim};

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
            metadata: [("zone".into(), "a".repeat(if sim.chance(0.2) { 500 } else { 1 }))].into(),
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
        .with_layers(|stack| {
            let quota = TenantQuota([(CLIENTS[0].into(), 20_000)].into());
            stack.layer_below("batching", |_| Compression).layer(|_| quota)
        })
        .check(0..24);
}
