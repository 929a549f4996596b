//! The one budget of memory that a node's stores have, and how it is divided.
//!
//! With no `store_memory_mib` it is half of the machine. Other nodes and programs may share that
//! machine, and need not be known: beyond an assured part, rows are cached only while it has memory
//! to spare.

use std::time::Duration;

use stratum_host::Host;
use stratum_store::{BufferPool, RocksEngine};

use super::machine_memory::MachineMemory;

const MIB: usize = 1 << 20;
pub(super) const BUDGET_MIB_MIN: usize = 16;
/// A node is assured of a quarter of its machine, up to this.
const ASSURED_BYTES_MAX: usize = 2048 * MIB;
/// Caches stop growing when only so many eighths of the machine are available.
const EIGHTHS_LEFT_AVAILABLE: usize = 3;
/// Between two looks a node takes this fraction of the rest at most, since others take theirs too.
const GROWTH_SHARE: usize = 8;
const LOOK_PAUSE: Duration = Duration::from_secs(1);
/// Of the budget, this is left for the log's cache and the allocator's free memory. As much as a write buffer
/// is left for a flood: its buffers' keys, and the allocator's half-empty pages of large messages.
/// A budget of twice this could not cover all that anyway, and leaves none.
const OVERHEAD_BYTES: usize = 128 * MIB;
/// A larger buffer would take too long to drain, or to replay after a restart.
const BUFFER_BYTES_MAX: usize = 256 * MIB;
/// A node's write buffers are smaller than they might be, by up to this fraction.
const BUFFER_SPREAD: usize = 8;
/// Each busy store keeps a thread or two, and each thread has pages of the allocator that it hardly uses.
const THREAD_PAGES_BYTES_A_STORE: usize = 8 * MIB;
/// A node can afford so much of those, or this fraction of the budget.
const THREAD_PAGES_BYTES_MIN: usize = 128 * MIB;
const THREAD_PAGES_SHARE: usize = 8;

#[derive(Clone)]
pub(super) struct StoreMemory {
    pub engine: RocksEngine,
    pub rows: BufferPool,
    assured_bytes: usize,
    overhead_bytes: usize,
    /// If the budget follows it.
    machine: Option<MachineMemory>,
}

impl StoreMemory {
    pub fn new(host: &Host, setting_mib: Option<usize>) -> Self {
        let machine = setting_mib.is_none().then(MachineMemory::find).flatten();
        let (budget, assured_bytes) = match &machine {
            Some(machine) => (machine.bytes / 2, ASSURED_BYTES_MAX.min(machine.bytes / 4)),
            None => [setting_mib.map_or(ASSURED_BYTES_MAX, |mib| mib * MIB); 2].into(),
        };
        let buffer = BUFFER_BYTES_MAX.min(budget / 8);
        let engine = RocksEngine::new(budget / 4).below_buffers_of(buffer);
        let overhead_bytes =
            (OVERHEAD_BYTES + buffer).min((budget / 2).saturating_sub(OVERHEAD_BYTES));
        let rows =
            BufferPool::borrowing(budget / 8, budget / 2 - overhead_bytes, engine.spare_bytes());
        // A shard's replicas take the same writes. With buffers alike, all would drain and merge at once.
        rows.limit_each_buffer(buffer - host.random() as usize % (buffer / BUFFER_SPREAD));
        if machine.is_some() {
            rows.limit_rows(assured_bytes);
        }
        Self { engine, rows, assured_bytes, overhead_bytes, machine }
    }

    /// The part of the budget that the stores are assured of, or have grown into.
    pub fn bytes(&self) -> usize {
        self.assured_bytes.max(self.rows.bytes() + self.engine.cache_bytes() + self.overhead_bytes)
    }

    /// Whether the unused parts of their threads' pages must be kept from becoming resident.
    pub fn are_many(&self) -> bool {
        let affordable = THREAD_PAGES_BYTES_MIN.max(self.bytes() / THREAD_PAGES_SHARE);
        self.rows.stores() * THREAD_PAGES_BYTES_A_STORE > affordable
    }

    pub async fn follow_machine(self, host: Host) {
        while let Some(machine) = self.machine.clone() {
            host.sleep_until(host.next_tick(LOOK_PAUSE)).await;
            let (held, machine_bytes) = (self.rows.bytes(), machine.bytes);
            if held > self.assured_bytes / 2 {
                let available = host.unblock(move || machine.available_bytes()).await.unwrap_or(0);
                let allowed = held + growth_allowed(machine_bytes, available);
                self.rows.limit_rows(self.assured_bytes.max(allowed));
            }
        }
    }
}

fn growth_allowed(machine_bytes: usize, available_bytes: usize) -> usize {
    available_bytes.saturating_sub(machine_bytes / 8 * EIGHTHS_LEFT_AVAILABLE) / GROWTH_SHARE
}

/// The `store_memory_mib` that each of so many nodes must be given, if this machine cannot assure
/// them all of the usual part.
pub fn share_mib(nodes: usize) -> Option<usize> {
    let share = MachineMemory::find()?.bytes / 2 / nodes;
    (nodes > 1 && share < ASSURED_BYTES_MAX).then(|| BUDGET_MIB_MIN.max(share / MIB))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nodes_that_grow_side_by_side_leave_three_eighths_of_their_machine() {
        for nodes in [1, 5, 8] {
            let (machine, mut held) = (64 << 30, 0);
            (0..200).for_each(|_| held += nodes * growth_allowed(machine, machine - held));
            assert!((39 << 30..=40 << 30).contains(&held), "{nodes} nodes hold {held} bytes");
        }
    }
}
