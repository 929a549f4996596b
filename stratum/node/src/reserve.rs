//! Keeps fresh memory ready for a large node.
//!
//! Whoever first touches a huge page waits while it is cleared, in a virtual machine for up to 10 ms.
//! On a loop that holds up every client. So another thread touches the memory that the allocator will
//! hand out next.

use std::collections::BTreeSet;
use std::hint::black_box;

/// The allocator gives each class of sizes one chunk after another. A block this large takes all of
/// the next chunk that is free.
const BLOCK_BYTES: usize = (32 << 20) - (128 << 10);
const BLOCKS: usize = 3;

#[derive(Default)]
pub(super) struct Reserve {
    /// Where the blocks were that it has touched, and that have not been purged since.
    touched: BTreeSet<usize>,
}

impl Reserve {
    /// *Slow*, if the node has grown.
    pub fn top_up(&mut self) {
        let mut blocks = take_blocks();
        // The others are given back first, or the node would meanwhile take memory beyond them.
        blocks.retain(|block| self.touched.insert(block.as_ptr().addr()));
        for mut block in blocks {
            for byte in block.spare_capacity_mut().iter_mut().step_by(rustix::param::page_size()) {
                byte.write(0);
            }
            black_box(&mut block);
        }
    }

    /// Keeps the reserve from a purge of all free memory.
    pub fn spare_from(&mut self, purge: impl FnOnce()) {
        let blocks = take_blocks();
        purge();
        self.touched.retain(|&start| blocks.iter().any(|block| block.as_ptr().addr() == start));
    }
}

fn take_blocks() -> Vec<Vec<u8>> {
    (0..BLOCKS).map(|_| black_box(Vec::with_capacity(BLOCK_BYTES))).collect()
}
