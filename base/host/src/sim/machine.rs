//! What a test can do to one machine.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::Duration;

use parking_lot::{MappedMutexGuard, MutexGuard};

use super::disk::{DiskCopy, Drive};
use super::process;
use super::world::{Crash, MachineId, Shared, Status};
use crate::{Host, Watermark};

/// A machine with one disk, which runs one process at a time.
///
/// Only what the process's [`Host`] spawned is paused or killed with it. A future that the test
/// awaits itself runs on, though a dead process's files and sockets give it nothing but errors.
#[derive(Clone)]
pub struct SimMachine {
    world: Shared,
    id: MachineId,
}

/// What a machine that stayed up remembers of a node that ran on it.
pub struct MachineMemory(BTreeMap<String, Watermark>);

impl SimMachine {
    pub(super) fn new(world: Shared, id: MachineId) -> Self {
        Self { world, id }
    }

    pub fn name(&self) -> String {
        self.world.lock().machines[self.id].name.to_string()
    }

    /// Starts a process, after killing the last if it still runs.
    pub fn boot(&self) -> Host {
        let process = self.world.lock().boot(self.id);
        process::host(&self.world, process)
    }

    /// How often its processes have marked `path`.
    pub fn marked(&self, path: &str) -> u64 {
        self.world.lock().machines[self.id].marks.get(path).copied().unwrap_or(0)
    }

    /// Whether it has a process, paused or not.
    pub fn is_up(&self) -> bool {
        matches!(self.world.lock().machines[self.id].status, Status::Running | Status::Paused)
    }

    /// As `kill -9`: its sockets close, and what it wrote stays in the page cache, still unsynced.
    pub fn kill(&self) {
        self.world.lock().crash(self.id, Crash::Kill);
    }

    /// Its sockets go silent until the next boot resets them. Unsynced changes to files and folders
    /// are kept, dropped or torn at random, and its watermarks are gone.
    pub fn lose_power(&self) {
        self.world.lock().crash(self.id, Crash::PowerLoss);
    }

    /// Lets this many more calls change the disk, and loses power at the next: between a write and
    /// its sync, say. The work that made the call goes no further. Any other crash calls this off.
    pub fn lose_power_after_disk_calls(&self, calls: u32) {
        self.drive().crash_ahead = Some((calls, Crash::PowerLoss));
    }

    /// Like [`lose_power_after_disk_calls`](Self::lose_power_after_disk_calls), for a kill.
    pub fn kill_after_disk_calls(&self, calls: u32) {
        self.drive().crash_ahead = Some((calls, Crash::Kill));
    }

    /// Calls off a crash that is waiting for disk calls.
    pub fn spare(&self) {
        self.drive().crash_ahead = None;
    }

    /// As `SIGSTOP`: its clock runs on, and its kernel takes connections and fills socket buffers.
    pub fn pause(&self) {
        self.world.lock().pause(self.id);
    }

    /// Pauses it once its tasks have had this many more polls, and so in the middle of something.
    pub fn pause_after(&self, polls: u32) {
        self.world.lock().machines[self.id].polls_until_pause = Some(polls);
    }

    /// Pauses it and stops its clocks too, as some virtual machines do.
    pub fn freeze(&self) {
        let world = &mut *self.world.lock();
        world.pause(self.id);
        let machine = &mut world.machines[self.id];
        machine.clock.set_frozen(world.now, machine.status == Status::Paused);
    }

    /// Ends a pause or a freeze, or calls off one that has not begun.
    pub fn resume(&self) {
        self.world.lock().resume(self.id);
    }

    /// Makes its clocks run fast, or slow if negative. 10,000 is 1%.
    pub fn set_drift(&self, parts_per_million: i32) {
        let world = &mut *self.world.lock();
        world.machines[self.id].clock.set_drift(world.now, parts_per_million);
        world.timers.wake_early(self.id);
    }

    /// Moves its clocks on. Work takes no time here, so this is how some can seem to.
    pub fn advance_clocks(&self, by: Duration) {
        let world = &mut *self.world.lock();
        world.machines[self.id].clock.advance(world.now, by);
        world.timers.wake_early(self.id);
    }

    /// Moves its wall clock, and not its steady one.
    pub fn step_wall_clock(&self, milliseconds: i64) {
        self.world.lock().machines[self.id].clock.step_wall(milliseconds);
    }

    /// Kills its process, and empties its disk.
    pub fn wipe(&self) {
        self.restore_disk(&DiskCopy::default());
    }

    /// Its files as a reader would see them at this instant, synced or not.
    pub fn copy_disk(&self) -> DiskCopy {
        DiskCopy(self.drive().files.settled())
    }

    /// Kills its process, and puts its disk back to `copy`.
    pub fn restore_disk(&self, copy: &DiskCopy) {
        self.kill();
        self.drive().files = copy.0.clone();
    }

    /// Kills its process, and puts one file back to what it was in `copy`, if it was there.
    pub fn restore_file(&self, copy: &DiskCopy, path: impl AsRef<Path>) {
        self.kill();
        self.drive().files.restore_file(&copy.0, path.as_ref());
    }

    /// Kills its process, and moves its disk and its name to a machine that has just booted.
    pub fn leave_machine(&self) -> MachineMemory {
        self.kill();
        MachineMemory(std::mem::take(&mut self.world.lock().machines[self.id].watermarks))
    }

    /// Kills its process, and moves its disk and its name back to a machine that it left.
    pub fn return_to_machine(&self, memory: MachineMemory) {
        self.kill();
        self.world.lock().machines[self.id].watermarks = memory.0;
    }

    /// What the disk says of its size. Writes beyond that succeed, so a test can see how far they
    /// go.
    pub fn set_disk_size(&self, bytes: u64) {
        self.drive().size_bytes = bytes;
    }

    /// Every file's path and size.
    pub fn files(&self) -> Vec<(PathBuf, u64)> {
        self.drive().files.sizes()
    }

    /// What the disk itself holds, without the cache, of each file written to since this true time.
    pub fn saved_since(&self, time: Duration) -> Vec<Vec<u8>> {
        self.drive().files.saved_since(time)
    }

    /// The same for one file, if the disk itself has it.
    pub fn saved(&self, path: impl AsRef<Path>) -> Option<Vec<u8>> {
        self.drive().files.saved(path.as_ref())
    }

    /// Whether the file has met [`Self::flip_bit`], on this disk or before it was copied here.
    pub fn has_flipped_bit(&self, path: impl AsRef<Path>) -> bool {
        self.drive().files.has_flipped_bit(path.as_ref())
    }

    /// Flips a bit of the byte at `offset`, on the disk and in the cache.
    pub fn flip_bit(&self, path: impl AsRef<Path>, offset: u64) {
        let flipped = self.drive().files.flip_bit(path.as_ref(), offset);
        flipped.expect("there is a byte to damage");
    }

    /// While the disk is full, no file can be made or grown. Overwriting still works.
    pub fn set_disk_full(&self, full: bool) {
        self.drive().full = full;
    }

    /// A failed sync gives up on some of the file's unsynced writes. They can still be read, but no
    /// later sync saves them, and they are gone after a loss of power. Where they had made the file
    /// longer, no later write to the same place is saved either, as on ext4. On a disk that is
    /// full too, the error says so, as that of a thin-provisioned one does.
    pub fn set_sync_failing(&self, failing: bool) {
        self.drive().sync_failing = failing;
    }

    /// The next `count` reads of any file fail, and harm nothing. Zero ends that.
    pub fn fail_reads(&self, count: u32) {
        self.drive().failing_reads = 0..count;
    }

    /// This many more reads succeed, and then one fails.
    pub fn fail_read_after(&self, reads: u32) {
        self.drive().failing_reads = reads..reads + 1;
    }

    /// While the disk hangs, no work given to [`Host::unblock`] is done, and a task that uses the
    /// disk itself fails the run.
    pub fn set_disk_hung(&self, hung: bool) {
        self.drive().hung = hung;
    }

    /// While this is set, no work given to [`Host::isolate`] is done, as if its threads were
    /// starved.
    pub fn set_isolated_work_hung(&self, hung: bool) {
        self.world.lock().machines[self.id].isolated_work_hangs = hung;
    }

    /// From now on it says that other work takes this percent of its cores. Nothing runs slower for that.
    pub fn set_cores_taken(&self, percent: u8) {
        let mut world = self.world.lock();
        let now = world.now;
        let cores = &mut world.machines[self.id].cores;
        *cores = Some(cores.unwrap_or_default().taken_from(now, percent));
    }

    /// From now on it loses the packets of over 1,400 bytes that it sends, as with a wrong MTU.
    pub fn lose_large_packets(&self) {
        self.world.lock().network.losing_large_packets.insert(self.id);
    }

    /// The same for those that are sent to it.
    pub fn miss_large_packets(&self) {
        self.world.lock().network.missing_large_packets.insert(self.id);
    }

    /// How long work given to [`Host::unblock`] takes. The default is 0.1 to 2 ms.
    pub fn set_disk_latency(&self, latency: Range<Duration>) {
        self.drive().latency = latency;
    }

    fn drive(&self) -> MappedMutexGuard<'_, Drive> {
        MutexGuard::map(self.world.lock(), |world| &mut world.machines[self.id].drive)
    }
}
