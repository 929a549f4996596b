//! Judges expiry by the true time, on whole nodes of which two have clocks that are wrong, leap or
//! freeze. The shards are mostly idle, and others may be silent.

use std::time::Duration;

use stratum_host::sim::{Sim, SimMachine};
use stratum_table::{Change, Columns};

use super::writers::mutation;
use super::*;
use crate::ms;
use crate::stack::{Cluster, StackSystem};

const EARLY_MAX: Duration = ms(25);
const LIFE_MS_MAX: u64 = 120_000;
const HOURS_MS: u64 = 7_200_000;

async fn upset_clocks(sim: &Sim, machine: &SimMachine) {
    match sim.below(4) {
        0 => machine.step_wall_clock(*sim.pick(&[86_400_000, -86_400_000, 30_000, -30_000])),
        1 => machine.set_drift(*sim.pick(&[19_000, -19_000])),
        2 => {
            machine.advance_clocks(ms(HOURS_MS));
            machine.step_wall_clock(*sim.pick(&[0, -(HOURS_MS as i64)]));
        }
        _ => {
            machine.freeze();
            sim.sleep(*sim.pick(&[ms(2000), ms(25_000)])).await;
            machine.resume();
        }
    }
}

async fn judge_expiry(sim: &Sim) {
    let mut drawn = StackSystem::draw(sim);
    let tables = Tables::new(&drawn.stage);
    drawn.workloads.push(tables.clone());
    let system = Arc::new(StackSystem { has_leases: false, ..drawn });
    let cluster = Cluster::start(sim, &system.site.nodes, system.clone());
    system.found(&cluster).await;
    let table = tables.frontends.find(NAME).expect("it is prepared");
    let first = sim.below(5);
    let node = |index: u64| cluster.nodes[((first + index) % 5) as usize];
    // Beside silent nodes, a clock that has drifted by under a second counts as right.
    let (silent, early_max) = *sim.pick(&[(0, EARLY_MAX), (2, ms(1000) + EARLY_MAX)]);
    let mut ends = BTreeMap::new();
    for row in 0..20 {
        let silent = silent * (row % 2);
        upset_clocks(sim, &cluster.machine(node(sim.below(2)))).await;
        (2..2 + silent).for_each(|it| cluster.machine(node(it)).pause_after(0));
        let (ttl_ms, sent) = (1 + sim.below(LIFE_MS_MAX), sim.host().wall_time());
        let put = mutation(row, Change::PutFor { columns: Columns::encode([].into()), ttl_ms });
        let key = (sim.pick(&tables.partitions).clone(), put.sort.clone());
        let through = node(*sim.pick(&[0, 1, 4]));
        if tables.frontends.write(through, &table, key.0.clone(), vec![put]).await.is_ok() {
            ends.insert(key, sent + ms(ttl_ms));
        }
        (2..2 + silent).for_each(|it| cluster.machine(node(it)).resume());
        for _ in 0..*sim.pick(&[1, 4, 60]) {
            sim.sleep(ms(300)).await;
            let Ok(rows) = tables.scan().await else { continue };
            for (key, &end) in ends.iter().filter(|(key, _)| !rows.contains_key(key)) {
                let early = end - sim.host().wall_time();
                assert!(early <= early_max, "NotBeforeItsTime: {key:?} went {early:?} early");
            }
        }
    }
    assert!(ends.len() >= 8, "only {} writes were taken", ends.len());
    sim.sleep(ms(LIFE_MS_MAX + 5000)).await;
    assert_eq!(tables.scan().await.expect("all are up").len() as u64, tables.ballast, "RowsExpire");
}

#[test]
fn rows_last_their_true_time_whatever_a_minority_of_clocks_does() {
    for seed in 0..8 {
        let sim = Sim::new(seed);
        sim.run(judge_expiry(&sim));
    }
}
