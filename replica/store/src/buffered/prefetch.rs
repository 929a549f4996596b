//! Having the processor load memory before it is needed.
//!
//! Most of a miss is the walk of the page tables, and an atomic instruction waits for any walk before
//! it. So misses overlap only if no lock is taken between them: first note where each one is, and then
//! ask for them all.

const LINE_BYTES: usize = 64;
/// The processor fetches the rest of a longer span by itself.
const SPAN_BYTES_MAX: usize = 1 << 10;

/// Where something is, or lately was.
#[derive(Clone, Copy)]
pub struct Span {
    start: usize,
    bytes: usize,
}

impl Span {
    pub fn of<T: ?Sized>(value: &T) -> Self {
        let start = std::ptr::from_ref(value).addr();
        Self { start, bytes: size_of_val(value).min(SPAN_BYTES_MAX) }
    }

    /// Room for a `T`, which need not hold one.
    pub fn at<T>(room: *const T) -> Self {
        Self { start: room.addr(), bytes: size_of::<T>().min(SPAN_BYTES_MAX) }
    }

    pub fn prefetch(self) {
        let mut line = self.start & !(LINE_BYTES - 1);
        while line < self.start.wrapping_add(self.bytes) {
            prefetch(line);
            line = line.wrapping_add(LINE_BYTES);
        }
    }
}

/// A hint that the start of these, up to a kilobyte, is about to be used.
pub fn prefetch_bytes<T>(items: &[T]) {
    Span::of(items).prefetch();
}

#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code)]
fn prefetch(address: usize) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: It needs only SSE, which every x86-64 processor has. It is a hint, which changes no
    // memory and does not fault, whatever the address.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(std::ptr::without_provenance(address)) }
}

#[cfg(not(target_arch = "x86_64"))]
fn prefetch(_: usize) {}
