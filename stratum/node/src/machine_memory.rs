//! How much memory this process's machine has, or its control group if that allows less.

use std::fs;
use std::path::{Path, PathBuf};

#[derive(Clone)]
pub(super) struct MachineMemory {
    pub bytes: usize,
    /// Stands for `/`.
    root: PathBuf,
    /// The folder of the control group whose limit that is.
    group: Option<PathBuf>,
}

impl MachineMemory {
    /// `None` if the system does not say.
    pub fn find() -> Option<Self> {
        Self::find_in("/".as_ref())
    }

    fn find_in(root: &Path) -> Option<Self> {
        let machine = (system_bytes(root, "MemTotal:")?, None);
        let groups = fs::read_to_string(root.join("proc/self/cgroup")).unwrap_or_default();
        let limits = groups.lines().flat_map(|line| limits_of(root, line));
        let (bytes, group) = limits.chain([machine]).min()?;
        Some(Self { bytes, root: root.to_owned(), group })
    }

    /// What no process holds. The page cache counts as available. *Slow.*
    pub(super) fn available_bytes(&self) -> Option<usize> {
        let of_machine = system_bytes(&self.root, "MemAvailable:")?;
        let Some(group) = &self.group else { return Some(of_machine) };
        let counts = fs::read_to_string(group.join("memory.stat")).ok()?;
        let sum = |names: [&str; 2]| -> Option<usize> {
            names.into_iter().map(|name| number_after(&counts, name)).sum()
        };
        let held = sum(["total_rss", "total_shmem"]).or_else(|| sum(["anon", "shmem"]))?;
        Some(of_machine.min(self.bytes.saturating_sub(held)))
    }
}

/// Those of a group and of all groups above it, for a line of `/proc/self/cgroup`. A container may
/// show its own group as the topmost, whatever that line says.
fn limits_of(root: &Path, line: &str) -> Vec<(usize, Option<PathBuf>)> {
    let (mount, files, group): (_, &[_], _) = match Vec::from_iter(line.splitn(3, ':'))[..] {
        [_, "", group] => ("sys/fs/cgroup", &["memory.max", "memory.high"], group),
        [_, "memory", group] => ("sys/fs/cgroup/memory", &["memory.limit_in_bytes"], group),
        _ => return Vec::new(),
    };
    let groups = Path::new(group.trim_start_matches('/')).ancestors();
    let limits = groups.map(|group| root.join(mount).join(group)).filter_map(|folder| {
        let limit = |file| fs::read_to_string(folder.join(file)).ok()?.trim().parse().ok();
        Some((files.iter().filter_map(limit).min()?, Some(folder)))
    });
    limits.collect()
}

fn system_bytes(root: &Path, name: &str) -> Option<usize> {
    number_after(&fs::read_to_string(root.join("proc/meminfo")).ok()?, name).map(|kib| kib << 10)
}

fn number_after(text: &str, name: &str) -> Option<usize> {
    text.split_whitespace().skip_while(|word| *word != name).nth(1)?.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of a machine with 8 MiB, of which 6 are available.
    fn total_and_available(files: &[(&str, &str)]) -> [usize; 2] {
        let root = tempfile::tempdir().unwrap();
        let machine =
            ("proc/meminfo", "MemTotal:   8192 kB\nMemFree: 1 kB\nMemAvailable: 6144 kB\n");
        for (path, text) in files.iter().chain([&machine]) {
            let path = root.path().join(path);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, text).unwrap();
        }
        let memory = MachineMemory::find_in(root.path()).unwrap();
        [memory.bytes, memory.available_bytes().unwrap()]
    }

    #[test]
    fn the_least_limit_of_the_machine_and_of_all_enclosing_groups_counts() {
        assert_eq!(total_and_available(&[]), [8 << 20, 6 << 20]);
        let second_version = [
            ("proc/self/cgroup", "0::/pod/node\n"),
            ("sys/fs/cgroup/pod/node/memory.max", "max\n"),
            ("sys/fs/cgroup/pod/memory.max", "5000\n"),
            ("sys/fs/cgroup/pod/memory.stat", "anon 1000\nfile 3000\nshmem 500\n"),
        ];
        assert_eq!(total_and_available(&second_version), [5000, 3500]);
        let mut first_version = [
            ("sys/fs/cgroup/memory/memory.limit_in_bytes", "5000\n"),
            ("proc/self/cgroup", "5:cpu:/\n4:memory:/docker/hidden\n0::/\n"),
            ("sys/fs/cgroup/memory/memory.stat", "rss 1\nshmem 1\ntotal_rss 1000\ntotal_shmem 0\n"),
        ];
        assert_eq!(total_and_available(&first_version), [5000, 4000]);
        first_version[0].1 = "9223372036854771712\n";
        assert_eq!(total_and_available(&first_version), [8 << 20, 6 << 20]);
    }
}
