//! Gives free memory back to the system while clients make a node grow.
//!
//! The allocator keeps a freed page for a second, and meanwhile other threads take fresh ones. So a
//! client whose calls hold 100 MB, on twenty threads, could make the node grow by twice that. Pages
//! that are given back cost faults when they are used again, so under ordinary load none are.

use std::time::Duration;

use stratum_access::Budget;
use stratum_host::Host;

use super::huge_pages::private_bytes;

/// While clients hold less than this, what they free is no danger.
const CLIENTS_BYTES_MIN: usize = 16 << 20;
/// How far the node may grow beyond the most that it has really needed.
const SLACK_BYTES: usize = 8 << 20;
const CALM_PAUSE: Duration = Duration::from_millis(200);
const PRESSED_PAUSE: Duration = Duration::from_millis(10);

/// Decides when to purge.
#[derive(Default)]
struct Ceiling {
    bytes: usize,
}

pub(super) async fn keep_purging(host: Host, budget: Budget) {
    let mut ceiling = Ceiling::default();
    loop {
        let is_pressed = budget.bytes() >= CLIENTS_BYTES_MIN;
        if is_pressed {
            ceiling = host.unblock(move || ceiling.enforce(private_bytes, purge)).await;
        }
        host.sleep(if is_pressed { PRESSED_PAUSE } else { CALM_PAUSE }).await;
    }
}

impl Ceiling {
    fn enforce(self, size: impl Fn() -> Option<usize>, purge: impl FnOnce()) -> Self {
        let Some(before) = size() else { return self };
        if before <= self.bytes {
            // It comes down again, or one burst would make room for all later ones.
            return Self { bytes: self.bytes.min(before + 4 * SLACK_BYTES) };
        }
        purge();
        Self { bytes: self.bytes.max(size().unwrap_or(before) + SLACK_BYTES) }
    }
}

/// Gives back every free page of the process. In a program with another allocator there are none.
#[allow(unsafe_code)]
fn purge() {
    use mimalloc as _;
    // SAFETY: This is the signature in `mimalloc.h`, and any thread may call it at any time.
    unsafe extern "C" {
        safe fn mi_collect(force: bool);
    }
    mi_collect(true);
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn free_memory_is_given_back_just_when_the_node_outgrows_what_it_has_needed() {
        let (mut ceiling, size, mut purges) = (Ceiling::default(), Cell::new(0), Vec::new());
        let steps = [(100, 0), (90, 15), (100, 8), (100, 50), (200, 0), (20, 0), (20, 50)];
        for (step, (used_mib, free_mib)) in steps.into_iter().enumerate() {
            size.set((used_mib + free_mib) << 20);
            let purge = || (size.set(used_mib << 20), purges.push(step)).0;
            ceiling = ceiling.enforce(|| Some(size.get()), purge);
        }
        assert_eq!(purges, [0, 3, 4, 6]);
    }
}
