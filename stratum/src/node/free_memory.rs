//! Gives free memory back to the system while clients make a node grow.
//!
//! The allocator keeps a freed page for a second, and meanwhile other threads take fresh ones. So a
//! client whose large replies pass through twenty threads could make a node grow by 400 MB, though
//! it never held a tenth of that. Pages that are given back cost faults when they are used again, so
//! that is done only once the node is well beyond the most that it has lately needed.

use std::time::Duration;

use stratum_access::Budget;
use stratum_host::Host;

use super::huge_pages::private_bytes;

/// How much free memory a node may have beyond its needs. It is less while clients hold much.
const SLACK_BYTES: usize = 64 << 20;
const PRESSED_SLACK_BYTES: usize = 8 << 20;
const PRESSED_ABOVE_BYTES: usize = 32 << 20;
const CHECK_PAUSE: Duration = Duration::from_millis(10);

/// The most memory that the node has lately had just after a purge.
#[derive(Default)]
struct Needed {
    bytes: usize,
}

pub(super) async fn keep_purging(host: Host, budget: Budget) {
    let mut needed = Needed::default();
    loop {
        budget.until_large_charge().await;
        let is_pressed = budget.bytes() > PRESSED_ABOVE_BYTES;
        let slack = if is_pressed { PRESSED_SLACK_BYTES } else { SLACK_BYTES };
        needed = host.unblock(move || needed.enforce(slack, private_bytes, purge)).await;
        host.sleep(CHECK_PAUSE).await;
    }
}

impl Needed {
    fn enforce(self, slack: usize, size: impl Fn() -> Option<usize>, purge: impl FnOnce()) -> Self {
        let Some(before) = size() else { return self };
        if before <= self.bytes + slack {
            // It comes down again, or one burst would make room for all later ones.
            return Self { bytes: self.bytes.min(before + SLACK_BYTES / 2) };
        }
        purge();
        Self { bytes: self.bytes.max(size().unwrap_or(before)) }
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
        let (mut needed, size, mut purges) = (Needed::default(), Cell::new(0), Vec::new());
        let steps = [(100, 0), (90, 15), (100, 8), (100, 50), (200, 0), (20, 0), (20, 50)];
        for (step, (used_mib, free_mib)) in steps.into_iter().enumerate() {
            size.set((used_mib + free_mib) << 20);
            let purge = || (size.set(used_mib << 20), purges.push(step)).0;
            needed = needed.enforce(PRESSED_SLACK_BYTES, || Some(size.get()), purge);
        }
        assert_eq!(purges, [0, 3, 4, 6]);
    }
}
