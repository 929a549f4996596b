//! Gives free memory back to the system while clients make a node grow.
//!
//! The allocator keeps a freed page for a second, and meanwhile other threads take fresh ones. So a
//! client whose large messages pass through twenty threads could make a node grow by 400 MB, though
//! it never held a third of that. Pages that are given back cost faults when they are used again, so
//! that is done only once the node is well beyond the most that it has lately needed.

use std::time::Duration;

use stratum_access::Budget;
use stratum_host::Host;

use super::huge_pages::private_bytes;

/// How much free memory a node may have beyond its needs. It is less while clients hold much.
const SLACK_BYTES: usize = 64 << 20;
const PRESSED_SLACK_BYTES: usize = 16 << 20;
const PRESSED_ABOVE_BYTES: usize = 32 << 20;
const CHECK_PAUSE: Duration = Duration::from_millis(10);
/// Once much of the slack has proved to be free memory, more is likely to follow, and faster than
/// one task could purge it. So for a while the allocator keeps freed pages only briefly.
const EAGER_DELAY_MS: std::ffi::c_long = 10;
const EAGER_FOR: Duration = Duration::from_secs(5);

/// The most memory that the node has lately had just after a purge.
#[derive(Default)]
struct Needed {
    bytes: usize,
}

pub(super) async fn keep_purging(host: Host, budget: Budget) {
    let (mut needed, usual_delay) =
        (Needed::default(), allocator::mi_option_get(allocator::PURGE_DELAY));
    loop {
        budget.until_large_charge().await;
        let is_pressed = budget.bytes() > PRESSED_ABOVE_BYTES;
        let slack = if is_pressed { PRESSED_SLACK_BYTES } else { SLACK_BYTES };
        let checking = host.unblock(move || {
            let freed = needed.enforce(slack, private_bytes, || allocator::mi_collect(true));
            (needed, freed)
        });
        let freed;
        (needed, freed) = checking.await;
        if freed >= slack / 4 {
            host.metrics()
                .counter("eager_purges", "Times that free memory began to be given back at once")
                .inc();
            allocator::mi_option_set(allocator::PURGE_DELAY, usual_delay.min(EAGER_DELAY_MS));
            host.sleep(EAGER_FOR).await;
            allocator::mi_option_set(allocator::PURGE_DELAY, usual_delay);
        }
        host.sleep(CHECK_PAUSE).await;
    }
}

impl Needed {
    /// Purges if the node's `size` is more than `slack` beyond this. Says how much that freed.
    fn enforce(
        &mut self,
        slack: usize,
        size: impl Fn() -> Option<usize>,
        purge: impl FnOnce(),
    ) -> usize {
        let Some(before) = size() else { return 0 };
        if before <= self.bytes + slack {
            // It comes down again, or one burst would make room for all later ones.
            self.bytes = self.bytes.min(before + SLACK_BYTES / 2);
            return 0;
        }
        purge();
        let after = size().unwrap_or(before);
        self.bytes = self.bytes.max(after);
        before.saturating_sub(after)
    }
}

/// The `mimalloc` crate does not offer these. In a program with another allocator they do nothing.
#[allow(unsafe_code)]
mod allocator {
    use std::ffi::{c_int, c_long};

    use mimalloc as _;

    pub const PURGE_DELAY: c_int = 15;

    // SAFETY: These are the signatures in `mimalloc.h`. An option is one word, which the allocator
    // reads anew each time, and a number that names no option is ignored.
    unsafe extern "C" {
        pub safe fn mi_collect(force: bool);
        pub safe fn mi_option_get(option: c_int) -> c_long;
        pub safe fn mi_option_set(option: c_int, value: c_long);
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn free_memory_is_given_back_just_when_the_node_outgrows_what_it_has_needed() {
        let (mut needed, size) = (Needed::default(), Cell::new(0));
        let steps = [(100, 0), (90, 15), (100, 16), (100, 50), (200, 1), (20, 0), (20, 60)];
        let freed_mib = steps.map(|(used_mib, free_mib): (usize, usize)| {
            size.set((used_mib + free_mib) << 20);
            needed.enforce(16 << 20, || Some(size.get()), || size.set(used_mib << 20)) >> 20
        });
        assert_eq!(freed_mib, [0, 0, 0, 50, 1, 0, 60]);
    }

    /// No other option has this default, so a release that numbers them anew fails here.
    #[test]
    fn the_option_that_is_set_is_the_purge_delay() {
        assert_eq!(allocator::mi_option_get(allocator::PURGE_DELAY), 1000);
    }
}
