//! What can happen to a node's files.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::ensure;
use rand::Rng;
use rand::seq::IteratorRandom;
use stratum_types::NodeId;

use super::root::RootChange;
use super::{SHARD, Stage};

const FLIPS_A_FILE: usize = 3;
/// Flips fall within this much of a file's start.
const FLIP_BYTES_MAX: u64 = 8 << 20;

/// A node's files as they once were.
pub struct Backup(tempfile::TempDir);

impl Stage<'_> {
    pub fn data(&self, node: NodeId) -> PathBuf {
        self.cluster.node(node).data.clone()
    }

    pub fn store(&self, node: NodeId) -> PathBuf {
        self.data(node).join("stores").join(SHARD.to_string())
    }

    /// Kills a node, and copies its files.
    pub fn back_up(&mut self, node: NodeId) -> anyhow::Result<Backup> {
        self.cluster.kill(node);
        let folder = tempfile::tempdir_in(self.cluster.folder())?;
        copy(&self.data(node), folder.path()).map(|()| Backup(folder))
    }

    /// Kills a node, and gives it an older disk, or else an empty one.
    pub fn replace_disk(&mut self, node: NodeId, backup: Option<&Backup>) -> anyhow::Result<()> {
        let words = format!("{} disk {node}", if backup.is_some() { "old" } else { "empty" });
        eprintln!("{words}");
        self.marked(words, |stage| {
            stage.cluster.wipe(node)?;
            backup.map_or(Ok(()), |backup| copy(backup.0.path(), &stage.data(node)))
        })
    }

    /// Kills a node, and moves its files to a file system that lasts until the result is dropped.
    pub fn move_to_small_disk(&mut self, node: NodeId, mib: u32) -> anyhow::Result<RootChange> {
        let (backup, data) = (self.back_up(node)?, self.data(node));
        let mount = format!("mount -t tmpfs -o size={mib}m tmpfs \"$1\"");
        let mounted = RootChange::make(&mount, "umount --lazy \"$1\"", &data.to_string_lossy())?;
        copy(backup.0.path(), &data).map(|()| mounted)
    }

    /// Kills a node, and moves its files to an ext4 of their own, which can lose its power.
    pub fn move_to_ext4(&mut self, node: NodeId, mib: u32) -> anyhow::Result<RootChange> {
        let (backup, image) = (self.back_up(node)?, self.data(node).with_extension("ext4"));
        let format = r#"PATH=$PATH:/usr/sbin:/sbin mkfs.ext4 -q -m0 -E root_owner "$0" "$1""#;
        run(Command::new("sh").args(["-c", format]).arg(image).arg(format!("{mib}M")))?;
        let powered = self.power_on(node)?;
        fs::remove_dir(self.data(node).join("lost+found"))?;
        copy(backup.0.path(), &self.data(node))?;
        rustix::fs::syncfs(File::open(self.data(node))?)?;
        Ok(powered)
    }

    /// Mounts a node's ext4. Kill the node and drop the result, and all that was not synced is
    /// lost.
    pub fn power_on(&self, node: NodeId) -> anyhow::Result<RootChange> {
        // EXT4_IOC_SHUTDOWN, with the flag that flushes neither the journal nor any data.
        let power_off = r#"python3 -c 'import fcntl, os, struct, sys
fcntl.ioctl(os.open(sys.argv[1], os.O_RDONLY), 0x8004587D, struct.pack("I", 2))' "$1"
            until umount "$1" || ! mountpoint -q "$1" || [ $((tries += 1)) = 100 ]; do sleep 0.1; done"#;
        let mount = r#"mount -o loop "$1.ext4" "$1""#;
        RootChange::make(mount, power_off, &self.data(node).to_string_lossy())
    }

    /// Restarts every node on the usual file system again, with the files that it had on `disks`.
    pub fn leave_disks(&mut self, disks: impl Sized) -> anyhow::Result<()> {
        let nodes = self.cluster.ids();
        let backups = nodes.iter().map(|&node| self.back_up(node));
        let backups = backups.collect::<anyhow::Result<Vec<_>>>()?;
        drop(disks);
        nodes.into_iter().zip(backups).try_for_each(|(node, backup)| {
            self.cluster.wipe(node)?;
            copy(backup.0.path(), &self.data(node))?;
            self.cluster.restart(node)
        })
    }
}

fn copy(from: &Path, to: &Path) -> anyhow::Result<()> {
    run(Command::new("cp").arg("-R").arg(from.join(".")).arg(to))
}

pub fn run(command: &mut Command) -> anyhow::Result<()> {
    let output = command.output()?;
    ensure!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}

/// Every file beneath a folder, with its size. Those that vanish meanwhile are left out.
pub fn files_in(folder: &Path) -> Vec<(PathBuf, u64)> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    let beneath = entries.flat_map(|entry| match entry.metadata() {
        Ok(about) if about.is_dir() => files_in(&entry.path()),
        about => Vec::from_iter(about.map(|about| (entry.path(), about.len()))),
    });
    beneath.collect()
}

pub fn bytes_in(folder: &Path) -> u64 {
    files_in(folder).iter().map(|(_, bytes)| bytes).sum()
}

/// Flips a few bits, where there is data, in each file whose name ends so.
pub fn flip_bits(folder: &Path, ending: &str, random: &mut impl Rng) -> anyhow::Result<()> {
    let mut flipped = 0;
    for (path, size) in files_in(folder) {
        let file = File::options().read(true).write(true).open(&path);
        let Some(file) = file.ok().filter(|_| path.to_string_lossy().ends_with(ending)) else {
            continue;
        };
        let mut bytes = vec![0; size.min(FLIP_BYTES_MAX) as usize];
        file.read_exact_at(&mut bytes, 0)?;
        let data = (0..).zip(bytes).filter(|&(_, byte)| byte != 0);
        for (at, byte) in data.choose_multiple(random, FLIPS_A_FILE) {
            file.write_all_at(&[byte ^ (1 << random.random_range(0..8))], at)?;
            flipped += 1;
        }
    }
    ensure!(flipped > 0, "{} has no `*{ending}` to damage", folder.display());
    Ok(())
}

/// Makes a file take all of the room that its file system has left.
pub fn fill(ballast: &mut File) {
    while ballast.write_all(&[1; 1 << 16]).is_ok() {}
}
