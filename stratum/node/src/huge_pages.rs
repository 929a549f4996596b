//! Huge pages speed up a node that holds much, and treble the memory of one that holds little. So a
//! node starts without them, and takes them up once it has grown, unless it has too many stores.
//!
//! They also shorten a failover. The kernel unmaps a killed process before it closes its sockets, which
//! takes over 100 ms for each gigabyte of small pages.

use std::ops::Range;
use std::time::Duration;

use rustix::thread::disable_transparent_huge_pages;

const SMALL_BYTES_MAX: usize = 48 << 20;
pub(super) const HUGE_PAGE_BYTES: usize = 2 << 20;
/// A mapping with less in small pages is left alone. That includes every thread's stack.
const COLLAPSED_KIB_MIN: usize = 16 << 10;
/// A thread that touches a page while it is copied waits for that, so the copies are spread out.
const COLLAPSE_PAUSE: Duration = Duration::from_millis(5);

/// Holds for the processes that this one starts, too. That spares them the two huge pages which the
/// allocator takes before any of our code runs.
pub fn forgo() {
    let _ = disable_transparent_huge_pages(true);
}

/// Takes the node's [size](private_bytes).
pub(super) fn use_if_worthwhile(bytes: usize, has_many_stores: bool) {
    let _ = disable_transparent_huge_pages(bytes <= SMALL_BYTES_MAX || has_many_stores);
}

/// Moves into huge pages what the node took before it had them, and what RocksDB has from the C library,
/// which never asks for them. The first is the node's hottest memory. *Slow.*
pub(super) fn collapse_small_pages() {
    let mappings = std::fs::read_to_string("/proc/self/smaps").unwrap_or_default();
    for mapping in with_many_small_pages(&mappings) {
        let pages = mapping.start.div_ceil(HUGE_PAGE_BYTES)..mapping.end / HUGE_PAGE_BYTES;
        for page in pages {
            let began = std::time::Instant::now();
            collapse(page * HUGE_PAGE_BYTES);
            // One that is huge already, or has nothing in it, takes no time.
            std::thread::sleep((began.elapsed() * 10).min(COLLAPSE_PAUSE));
        }
    }
}

/// The anonymous mappings in a listing of `smaps`, if they are worth collapsing. None is if the node has no
/// huge pages at all: the machine's owner may have switched them off, which a collapse would ignore.
fn with_many_small_pages(mappings: &str) -> Vec<Range<usize>> {
    let (mut found, mut mapping, mut anonymous_kib) = (Vec::new(), None, 0);
    let mut huge_kib = 0;
    for line in mappings.lines() {
        let kib = |amount: &str| amount.parse::<usize>().unwrap_or(0);
        let address = |hex| usize::from_str_radix(hex, 16).ok();
        match Vec::from_iter(line.split_whitespace())[..] {
            [addresses, "rw-p", _, _, "0", ..] => {
                let bounds = addresses.split_once('-');
                mapping = bounds.and_then(|(start, end)| Some(address(start)?..address(end)?));
            }
            ["Anonymous:", amount, _] => anonymous_kib = kib(amount),
            ["AnonHugePages:", amount, _] => {
                huge_kib += kib(amount);
                let small_kib = anonymous_kib.saturating_sub(kib(amount));
                found.extend(mapping.take().filter(|_| small_kib >= COLLAPSED_KIB_MIN));
            }
            _ => {}
        }
    }
    if huge_kib > 0 { found } else { Vec::new() }
}

/// It does nothing before Linux 6.1, or if no huge page is free.
#[expect(unsafe_code, reason = "no safe wrapper can know that this advice is harmless")]
fn collapse(address: usize) {
    /// The `libc` crate has it only for glibc.
    const MADV_COLLAPSE: std::ffi::c_int = 25;
    // SAFETY: It changes no byte and no right of access, whatever is mapped there by now.
    unsafe {
        libc::madvise(std::ptr::without_provenance_mut(address), HUGE_PAGE_BYTES, MADV_COLLAPSE)
    };
}

pub(super) fn private_bytes() -> Option<usize> {
    let pages = std::fs::read_to_string("/proc/self/statm").ok()?;
    let mut pages = pages.split(' ').skip(1).map(str::parse::<usize>);
    let (resident, shared) = (pages.next()?.ok()?, pages.next()?.ok()?);
    Some(resident.saturating_sub(shared) * rustix::param::page_size())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_anonymous_mappings_with_many_small_pages_are_collapsed() {
        let mapping = |heading, anonymous_kib: usize, huge_kib: usize| {
            format!(
                "{heading}\nRss: 9 kB\nAnonymous:  {anonymous_kib} kB\nAnonHugePages: {huge_kib} kB\n"
            )
        };
        let mappings = [
            mapping("1000-2000 rw-p 00000000 00:00 0 ", 1_000_000, 780_000),
            mapping("3000-4000 rw-p 00000000 00:00 0 ", 462_848, 462_848),
            mapping("5000-6000 rw-p 0125f000 fe:00 9978627   /usr/bin/stratum", 90_000, 0),
            mapping("a000-b000 rw-p 00000000 00:00 0         [heap]", 142_988, 0),
            mapping("c000-d000 rw-p 00000000 00:00 0         [stack]", 8192, 0),
        ];
        assert_eq!(with_many_small_pages(&mappings.concat()), [0x1000..0x2000, 0xa000..0xb000]);
        assert!(with_many_small_pages(&mappings[2..].concat()).is_empty());
    }
}
