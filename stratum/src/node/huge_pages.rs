//! Huge pages speed up a node that holds much, and treble the memory of one that holds little. So a
//! node starts without them, and takes them up once it has grown.
//!
//! They also shorten a failover. The kernel unmaps a killed process before it closes its sockets, which
//! takes up to 200 ms for each gigabyte of small pages, and under 10 for one of huge pages.

use rustix::thread::disable_transparent_huge_pages;
use stratum_host::Host;

const SMALL_BYTES_MAX: usize = 48 << 20;
const DISK_USES_A_LOOK: u32 = 16;

/// Holds for the processes that this one starts, too. That spares them the two huge pages which the
/// allocator takes before any of our code runs.
pub fn forgo() {
    let _ = disable_transparent_huge_pages(true);
}

/// Writes can add hundreds of megabytes in a second, and a quicker timer would wake idle nodes.
pub(super) async fn take_up_as_writes_come(host: Host) {
    while !take_up_if_grown(private_bytes().unwrap_or(usize::MAX)) {
        for _ in 0..DISK_USES_A_LOOK {
            host.until_disk_is_used().await;
        }
    }
}

/// Takes the node's [size](private_bytes), and says whether it has grown.
pub(super) fn take_up_if_grown(bytes: usize) -> bool {
    let has_grown = bytes > SMALL_BYTES_MAX;
    if has_grown {
        let _ = disable_transparent_huge_pages(false);
    }
    has_grown
}

pub(super) fn private_bytes() -> Option<usize> {
    let pages = std::fs::read_to_string("/proc/self/statm").ok()?;
    let mut pages = pages.split(' ').skip(1).map(str::parse::<usize>);
    let (resident, shared) = (pages.next()?.ok()?, pages.next()?.ok()?);
    Some(resident.saturating_sub(shared) * rustix::param::page_size())
}
