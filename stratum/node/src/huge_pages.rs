//! Huge pages speed up a node that holds much, and treble the memory of one that holds little. So a
//! node starts without them, and takes them up once it has grown.
//!
//! They also shorten a failover. The kernel unmaps a killed process before it closes its sockets, which
//! takes over 100 ms for each gigabyte of small pages.

use rustix::thread::disable_transparent_huge_pages;

const SMALL_BYTES_MAX: usize = 48 << 20;

/// Holds for the processes that this one starts, too. That spares them the two huge pages which the
/// allocator takes before any of our code runs.
pub fn forgo() {
    let _ = disable_transparent_huge_pages(true);
}

/// Takes the node's [size](private_bytes).
pub(super) fn take_up_if_grown(bytes: usize) {
    if bytes > SMALL_BYTES_MAX {
        let _ = disable_transparent_huge_pages(false);
    }
}

pub(super) fn private_bytes() -> Option<usize> {
    let pages = std::fs::read_to_string("/proc/self/statm").ok()?;
    let mut pages = pages.split(' ').skip(1).map(str::parse::<usize>);
    let (resident, shared) = (pages.next()?.ok()?, pages.next()?.ok()?);
    Some(resident.saturating_sub(shared) * rustix::param::page_size())
}
