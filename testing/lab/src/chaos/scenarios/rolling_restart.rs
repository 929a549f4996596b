//! Every node is stopped with SIGTERM and started again, in turn, as for an upgrade.

use anyhow::ensure;

use super::Plan;
use super::review::{Limit, Review, worst};
use crate::chaos::record::Role;
use crate::chaos::stage::Stage;
use crate::chaos::timeline::Kind;

pub fn plan(is_small: bool) -> Plan {
    Plan { review, ..Plan::usual(is_small, script) }
}

/// Whichever has most to hand over goes next.
fn script(stage: &mut Stage) -> anyhow::Result<()> {
    let (mut waiting, mut handed_over) = (stage.cluster.ids(), false);
    while !waiting.is_empty() {
        let leaders = [stage.sequencer()?, stage.meta_leader()?];
        let node = leaders.into_iter().find(|node| waiting.contains(node)).unwrap_or(waiting[0]);
        waiting.retain(|&other| other != node);
        let mut log = stage.follow_log(node)?;
        stage.marked(format!("restart {node}"), |stage| {
            stage.cluster.terminate(node)?;
            stage.linger(1.0);
            stage.cluster.restart(node)?;
            stage.await_recovery()?;
            stage.linger(3.0);
            Ok(())
        })?;
        handed_over |= log.find(&format!(": {node} is stopping")).is_some();
    }
    ensure!(handed_over, "no sequencer sealed its own segment before it stopped");
    Ok(())
}

fn review(review: &Review) -> anyhow::Result<()> {
    for kind in Kind::ALL {
        let stalls = review.times_of("restart").map(|during| review.timeline.stall(kind, during));
        let what = format!("longest stall of {}", kind.name());
        review.report(&what, worst(stalls), "ms", Limit::AtMost(100.0));
    }
    let load = review.history.ops.iter().filter(|op| op.role == Role::Load);
    let failed = load.filter(|op| op.object.is_in_table() && !op.is_answered()).count();
    review.report("failed table requests", failed as f64, "in all", Limit::AtMost(0.0));
    Ok(())
}
