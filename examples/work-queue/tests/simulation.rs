//! The queue under crashes, pauses, partitions, lost disks and moves.

use stratum_sim::kit::{Kit, Sim};
use work_queue::{Command, Job, Queue};

fn command(sim: &Sim, replies: &[Job]) -> Command {
    match (sim.below(4), replies.last()) {
        (0, Some(&Job { id, attempt, .. })) => Command::Finish { id, attempt },
        (1 | 2, _) => Command::Claim { seconds: sim.below(4) as u16 },
        _ => Command::Push { work: sim.random().to_string() },
    }
}

#[test]
fn the_queue_passes_the_test_kit() {
    Kit::new(|| Queue, command).check(0..24);
}
