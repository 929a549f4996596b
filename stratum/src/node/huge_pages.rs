//! Huge pages speed up a node that holds much, and treble the memory of one that holds little. So a
//! node starts without them, and takes them up once it has grown.

use std::time::Duration;

use rustix::thread::disable_transparent_huge_pages;
use stratum_host::Host;

const SMALL_BYTES_MAX: usize = 48 << 20;
const CHECK_PAUSE: Duration = Duration::from_secs(1);

/// Holds for the processes that this one starts, too. That spares them the two huge pages which the
/// allocator takes before any of our code runs.
pub fn forgo() {
    let _ = disable_transparent_huge_pages(true);
}

pub(super) async fn take_up_once_grown(host: Host) {
    while private_bytes().is_some_and(|bytes| bytes <= SMALL_BYTES_MAX) {
        host.tick(CHECK_PAUSE).await;
    }
    let _ = disable_transparent_huge_pages(false);
}

pub(super) fn private_bytes() -> Option<usize> {
    let pages = std::fs::read_to_string("/proc/self/statm").ok()?;
    let mut pages = pages.split(' ').skip(1).map(str::parse::<usize>);
    let (resident, shared) = (pages.next()?.ok()?, pages.next()?.ok()?);
    Some(resident.saturating_sub(shared) * rustix::param::page_size())
}
