//! Shipments by clocks that were wrong.

use super::*;

/// No entry gets the wrong time, so the shard's own is true again at once.
async fn shipped_once_by_clocks_that_were_ahead(sim: &Sim) -> Rig {
    shipped_once_by_clocks_ahead_by(sim, 3_600_000).await
}

async fn shipped_once_by_clocks_ahead_by(sim: &Sim, error_ms: i64) -> Rig {
    let mut rig = Rig::start(sim, 3600 * SECOND, Duration::MAX).await;
    rig.write_for(1, 2).await;
    rig.archive.is_down.store(true, Relaxed);
    rig.write_for(1, 1).await;
    for step_ms in [error_ms, -error_ms] {
        for node in 1..=3 {
            rig.shard.machine(node).kill();
            rig.shard.machine(node).step_wall_clock(step_ms);
        }
        rig.archive.is_down.store(false, Relaxed);
        for node in 1..=3 {
            rig.shard.restart(node).await;
            rig.assign(node);
        }
        sim.sleep(5 * SECOND).await;
    }
    rig
}

#[test]
fn a_shipment_by_clocks_that_were_ahead_cuts_no_later_restore_short() {
    let sim = Sim::new(1);
    sim.clone().run(async move {
        let mut rig = shipped_once_by_clocks_that_were_ahead(&sim).await;
        rig.write_for(1, 10).await;
        sim.sleep(2 * SECOND).await;
        assert!(rig.rung[129] < rig.rung[0] + 60 * SECOND);
        let unshipped = rig.rung[129] + 60 * SECOND;
        assert!(rig.catalog().await.recipe(unshipped).is_err(), "no true shipment is as late");
        for time in [rig.rung[100], rig.rung[25]] {
            rig.check_restore(time).await;
        }
    });
}

/// So small an error does not show, and the shipment is believed.
#[test]
fn a_shipment_by_clocks_that_were_a_little_ahead_cuts_no_later_restore_short() {
    let sim = Sim::new(1);
    sim.clone().run(async move {
        let mut rig = shipped_once_by_clocks_ahead_by(&sim, 50_000).await;
        rig.write_for(1, 10).await;
        sim.sleep(2 * SECOND).await;
        // The last is later than every true shipment.
        for time in [rig.rung[100], rig.rung[25], rig.rung[129] + 10 * SECOND] {
            rig.check_restore(time).await;
        }
    });
}

#[test]
fn a_shipment_by_clocks_that_were_ahead_does_not_hide_a_later_hole() {
    let sim = Sim::new(1);
    sim.clone().run(async move {
        let mut rig = shipped_once_by_clocks_that_were_ahead(&sim).await;
        rig.archive.is_down.store(true, Relaxed);
        rig.write_for(1, 60).await;
        rig.archive.is_down.store(false, Relaxed);
        rig.write_for(1, 10).await;
        assert!(rig.catalog().await.recipe(rig.rung[100]).is_err());
        rig.check_restore(rig.rung[710]).await;
    });
}

/// The backup has a hole just when the time of that shipment comes true.
#[test]
fn a_shipment_by_clocks_that_were_ahead_does_not_fill_a_hole_at_its_time() {
    let sim = Sim::new(1);
    sim.set_time_limit(7200 * SECOND);
    sim.clone().run(async move {
        let mut rig = shipped_once_by_clocks_that_were_ahead(&sim).await;
        rig.write_for(1, 1).await;
        sim.sleep(3550 * SECOND).await;
        rig.archive.is_down.store(true, Relaxed);
        rig.write_for(1, 80).await;
        rig.archive.is_down.store(false, Relaxed);
        rig.write_for(1, 10).await;
        let (catalog, moment) = (rig.catalog().await, rig.rung[140]);
        assert!(catalog.recipe(moment).is_err(), "it is given without its last ten seconds");
        assert!(!catalog.windows().iter().any(|window| window.contains(&moment)));
        rig.check_restore(rig.rung[900]).await;
    });
}
