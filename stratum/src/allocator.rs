//! The program's allocator: mimalloc, with fewer sizes for large messages.
//!
//! It gives each thread a page of 4 MiB for each of eleven sizes from 80 to 512 KiB. A flood's messages have
//! all of those sizes and pass through most threads, so such pages held ten times what was in them.

use std::alloc::{GlobalAlloc, Layout};

use mimalloc::MiMalloc;

/// Up to this, pages are small. Beyond the next, a block has a page to itself, which is freed with it.
const SMALL_PAGED_BYTES_MAX: usize = 80 << 10;
const PAGED_BYTES_MAX: usize = 512 << 10;
/// Three of mimalloc's sizes, less what it may add to align a block.
const KEPT_SIZES: [usize; 3] = [(128 << 10) - 64, (192 << 10) - 64, (320 << 10) - 64];

/// Every block of mimalloc's has this alignment. Asked for any, it takes a slow path for most sizes.
const NATURAL_ALIGNMENT: usize = size_of::<usize>();

#[expect(unsafe_code, reason = "the mimalloc crate links it, and does not offer it")]
unsafe extern "C" {
    fn mi_malloc(bytes: usize) -> *mut u8;
}

pub struct Allocator;

fn rounded(bytes: usize) -> usize {
    if bytes <= SMALL_PAGED_BYTES_MAX || bytes > PAGED_BYTES_MAX {
        return bytes;
    }
    KEPT_SIZES.into_iter().find(|&size| bytes <= size).unwrap_or(PAGED_BYTES_MAX + 1)
}

#[expect(unsafe_code, reason = "an allocator cannot be written without it")]
fn padded(layout: Layout) -> Layout {
    // SAFETY: The alignment is a layout's. A size is either that layout's too, or too small to overflow.
    unsafe { Layout::from_size_align_unchecked(rounded(layout.size()), layout.align()) }
}

// SAFETY: Each block is mimalloc's, and is no smaller than was asked for. It goes back with the layout
// that mimalloc was given for it.
#[expect(unsafe_code, reason = "an allocator cannot be written without it")]
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        match layout.align() <= NATURAL_ALIGNMENT {
            true => unsafe { mi_malloc(rounded(layout.size())) },
            false => unsafe { MiMalloc.alloc(padded(layout)) },
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { MiMalloc.alloc_zeroed(padded(layout)) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe { MiMalloc.dealloc(block, padded(layout)) }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        unsafe { MiMalloc.realloc(block, padded(layout), rounded(bytes)) }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn few_sizes_have_large_pages_and_none_is_less_or_far_more_than_was_asked_for() {
        let asked = 1..2 * PAGED_BYTES_MAX;
        assert!(asked.clone().all(|bytes| (bytes..=bytes * 17 / 10).contains(&rounded(bytes))));
        let has_large_pages =
            |size: &usize| (SMALL_PAGED_BYTES_MAX + 1..=PAGED_BYTES_MAX).contains(size);
        assert_eq!(
            BTreeSet::from_iter(asked.map(rounded).filter(has_large_pages)),
            KEPT_SIZES.into()
        );
    }
}
