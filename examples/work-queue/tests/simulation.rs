//! The queues under crashes, pauses, partitions, lost disks, splits and moves.

use stratum::prelude::*;
use stratum_sim::kit::{DATASET, Kit, Sim};
use work_queue::{Action, AllWaiting, Command, Job, NextJob, Queues, WAITING};

fn queue(sim: &Sim) -> Partition {
    Partition::new(DATASET, format!("queue {}", sim.below(6)))
}

fn command(sim: &Sim, replies: &[Job]) -> Command {
    let queue = queue(sim);
    // Each job's work is the name of its queue, so that a claim can be told from the replies.
    let claimed = replies.iter().rfind(|job| job.work == queue.name && job.attempt > 0);
    let action = match (sim.below(4), claimed) {
        (0, Some(&Job { id, attempt, .. })) => Action::Finish { id, attempt },
        (1 | 2, _) => Action::Claim { seconds: sim.below(4) as u16 },
        _ => Action::Push { work: queue.name.clone() },
    };
    Command { queue, action }
}

#[test]
fn the_queues_pass_the_test_kit() {
    Kit::new(|| Queues, command)
        .reading(|sim| NextJob(queue(sim)))
        .listing(|_| AllWaiting)
        .watching(|sim| match sim.chance(0.7) {
            true => WAITING.dataset_prefix(DATASET),
            false => WAITING.partition_prefix(&queue(sim)),
        })
        .check(0..24);
}
