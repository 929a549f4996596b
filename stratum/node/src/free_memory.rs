//! Decides when free memory goes back to the system.
//!
//! The allocator keeps a freed page for a second, and meanwhile other threads take fresh ones. So a
//! client whose large messages pass through twenty threads could make a node grow by 400 MB, though
//! it never held a third of that, and so could a catch-up. Pages that are given back cost faults when they are used again, so
//! that is done only once the node is well beyond the most that it has lately needed.
//!
//! The allocator gives pages back on whichever thread frees one, and that and the faults stop a loop
//! for milliseconds. So a large node keeps its free memory for minutes, and has a [`Reserve`], for as
//! long as all that fits in what its stores may take.
//!
//! A node with [many stores](StoreMemory::are_many) has many threads, which would keep freed pages resident
//! by taking them. So once it is larger than its stores' budget, it gives each page back as it is freed.

use std::ffi::c_long;
use std::time::Duration;

use stratum_access::Budget;
use stratum_host::{Host, Instant};

use super::huge_pages::{self, HUGE_PAGE_BYTES, private_bytes};
use super::reserve::Reserve;
use super::store_memory::StoreMemory;

/// How much free memory a node may have beyond its needs. It is less while clients hold much.
const SLACK_BYTES: usize = 64 << 20;
const PRESSED_SLACK_BYTES: usize = 16 << 20;
const PRESSED_ABOVE_BYTES: usize = 32 << 20;
const CHECK_PAUSE: Duration = Duration::from_millis(10);
/// Once much of the slack has proved to be free memory, more is likely to follow, and faster than
/// one task could purge it. So for a while the allocator keeps freed pages only briefly.
const EAGER_DELAY_MS: c_long = 10;
const EAGER_FOR: Duration = Duration::from_secs(5);
/// From this size on only whole huge pages are given back, since giving back a part splits one.
const WHOLE_PAGES_BYTES: usize = 192 << 20;
const HUGE_PAGE_KIB: c_long = (HUGE_PAGE_BYTES >> 10) as c_long;
/// A node is large from this size on.
const LARGE_BYTES: usize = 512 << 20;
/// With a smaller budget for its stores, the reserve alone would take it beyond that.
const LARGE_STORE_BYTES_MIN: usize = 1 << 30;
const LOOK_PAUSE: Duration = Duration::from_secs(1);
const LARGE_LOOK_PAUSE: Duration = Duration::from_millis(200);
const LARGE_PURGE_PAUSE: Duration = Duration::from_secs(900);
const COLLAPSE_PERIOD: Duration = Duration::from_secs(60);
/// In effect, never.
const LARGE_DELAY_MS: c_long = 3_600_000;

struct Keeper {
    needed: Needed,
    usual_delay: c_long,
    stores: StoreMemory,
    /// Only while the node is large. It has the time of the next purge.
    large: Option<(Reserve, Instant)>,
    eager_until: Option<Instant>,
    is_frugal: bool,
}

/// The most memory that the node has lately had just after a purge.
#[derive(Default)]
struct Needed {
    bytes: usize,
}

pub(super) async fn keep_purging(host: Host, budget: Budget, stores: StoreMemory) {
    let usual_delay = allocator::mi_option_get(allocator::PURGE_DELAY);
    let (needed, large, eager_until, is_frugal) = Default::default();
    let mut keeper = Keeper { needed, usual_delay, stores, large, eager_until, is_frugal };
    let mut collapse_due = host.now();
    loop {
        let pause = if keeper.large.is_some() { LARGE_LOOK_PAUSE } else { LOOK_PAUSE };
        let until_charged = async {
            tokio::select! {
                biased;
                () = budget.until_large_charge() => {}
                () = host.catch_up_budget().until_busy() => {}
            }
        };
        let charging = host.timeout_at(host.next_tick(pause), until_charged);
        let (is_charged, bytes) = (charging.await.is_ok(), private_bytes().unwrap_or(usize::MAX));
        let has_many_stores = keeper.stores.are_many();
        huge_pages::use_if_worthwhile(bytes, has_many_stores);
        let is_frugal = has_many_stores && (keeper.is_frugal || bytes > keeper.stores.bytes());
        if std::mem::replace(&mut keeper.is_frugal, is_frugal) != is_frugal {
            keeper.set_delay();
            drop(host.unblock(purge));
        }
        if !has_many_stores && keeper.large.is_some() && host.now() >= collapse_due {
            collapse_due = host.now() + COLLAPSE_PERIOD;
            drop(host.unblock(huge_pages::collapse_small_pages));
        }
        if keeper.eager_until.take_if(|until| *until <= host.now()).is_some() {
            keeper.set_delay();
        }
        if !is_charged && keeper.large.is_none() && !keeper.is_large(bytes) {
            continue;
        }
        let (is_pressed, now) = (budget.bytes() > PRESSED_ABOVE_BYTES, host.now());
        let checking = host.unblock(move || {
            keeper.follow_size(bytes, now);
            let may_purge = is_charged && keeper.large.is_none() && keeper.eager_until.is_none();
            let is_eager = may_purge && keeper.limit_slack(is_pressed);
            (keeper, is_eager)
        });
        let is_eager;
        (keeper, is_eager) = checking.await;
        if is_eager {
            host.metrics()
                .counter("eager_purges", "Times that free memory began to be given back at once")
                .inc();
            keeper.eager_until = Some(host.now() + EAGER_FOR);
            keeper.set_delay();
        }
        host.sleep(CHECK_PAUSE).await;
    }
}

/// RocksDB takes its blocks from the C library, which has up to eight arenas for each core. Each would
/// keep as much as it has ever held, so a cache took five times its size. Call this before any thread starts.
pub(super) fn limit_arenas() {
    #[cfg(target_env = "gnu")]
    allocator::mallopt(allocator::ARENAS_MAX, 2);
}

fn purge() {
    allocator::mi_collect(true);
}

impl Keeper {
    /// It may grow by a sixteenth beyond where it may begin, so that one purge does not bring it back.
    fn is_large(&self, bytes: usize) -> bool {
        let (store_bytes, sixteenths) =
            (self.stores.bytes(), if self.large.is_some() { 18 } else { 17 });
        store_bytes >= LARGE_STORE_BYTES_MIN
            && !self.is_frugal
            && (LARGE_BYTES..store_bytes / 16 * sixteenths).contains(&bytes)
    }

    fn set_delay(&self) {
        let delay = match (&self.large, self.eager_until) {
            _ if self.is_frugal => 0,
            (Some(_), _) => LARGE_DELAY_MS,
            (None, Some(_)) => self.usual_delay.min(EAGER_DELAY_MS),
            (None, None) => self.usual_delay,
        };
        allocator::mi_option_set(allocator::PURGE_DELAY, delay);
    }

    /// Says whether so much was free that the allocator should be eager.
    fn limit_slack(&mut self, is_pressed: bool) -> bool {
        let slack = if is_pressed { PRESSED_SLACK_BYTES } else { SLACK_BYTES };
        self.needed.enforce(slack, private_bytes, purge) >= slack / 4
    }

    fn follow_size(&mut self, bytes: usize, now: Instant) {
        let least_kib = if bytes >= WHOLE_PAGES_BYTES { HUGE_PAGE_KIB } else { 0 };
        allocator::mi_option_set(allocator::MINIMAL_PURGE_SIZE, least_kib);
        if let Some((reserve, due)) = &mut self.large
            && *due <= now
        {
            reserve.spare_from(purge);
            *due = now + LARGE_PURGE_PAUSE;
        }
        let is_large = self.is_large(bytes);
        match (&mut self.large, is_large) {
            (Some((reserve, _)), true) => reserve.top_up(),
            (Some(_), false) | (None, true) => {
                self.large = is_large.then(|| (Reserve::default(), now + LARGE_PURGE_PAUSE));
                self.set_delay();
                // Else the allocator would keep to the time that it chose by the former delay.
                purge();
            }
            (None, false) => {}
        }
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
    pub const MINIMAL_PURGE_SIZE: c_int = 44;

    // SAFETY: These are the signatures in `mimalloc.h`. An option is one word, which the allocator
    // reads anew each time, and a number that names no option is ignored.
    unsafe extern "C" {
        pub safe fn mi_collect(force: bool);
        pub safe fn mi_option_get(option: c_int) -> c_long;
        pub safe fn mi_option_set(option: c_int, value: c_long);
    }

    #[cfg(target_env = "gnu")]
    pub const ARENAS_MAX: c_int = -8;

    // SAFETY: This is the signature in glibc's `malloc.h`. It takes the allocator's lock.
    #[cfg(target_env = "gnu")]
    unsafe extern "C" {
        pub safe fn mallopt(option: c_int, value: c_int) -> c_int;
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

    /// The same, by the default of the option after it: the largest object, in KiB.
    #[test]
    fn the_other_option_that_is_set_is_the_minimal_purge_size() {
        assert_eq!(allocator::mi_option_get(allocator::MINIMAL_PURGE_SIZE + 1), 2 << 20);
    }
}
