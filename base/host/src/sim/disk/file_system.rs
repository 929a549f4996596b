//! Folders and the names in them, which are no more durable than a file's bytes until synced.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::path::{Component, Path, PathBuf};
use std::time::Duration;

use rand::Rng;
use rand::rngs::SmallRng;

use super::inode::{Inode, survival_rate};

pub(super) type FileId = u64;
type Names = BTreeMap<PathBuf, FileId>;

#[derive(Clone, Default)]
pub(in crate::sim) struct FileSystem {
    inodes: BTreeMap<FileId, Inode>,
    last_id: FileId,
    /// All but the root.
    folders: BTreeSet<PathBuf>,
    names: Names,
    durable_names: Names,
    unsynced: Vec<Move>,
}

/// A creation, a renaming or a removal, which reaches the disk whole or not at all.
#[derive(Clone)]
struct Move {
    file: FileId,
    from: Option<PathBuf>,
    to: Option<PathBuf>,
}

impl Move {
    fn apply(&self, names: &mut Names) {
        names.retain(|_, file| *file != self.file);
        names.extend(self.to.clone().map(|to| (to, self.file)));
    }

    fn folders(&self) -> impl Iterator<Item = &Path> {
        self.from.iter().chain(&self.to).filter_map(|path| path.parent())
    }
}

fn tidy(path: &Path) -> PathBuf {
    path.components().filter(|part| *part != Component::CurDir).collect()
}

impl FileSystem {
    pub(super) fn inode(&mut self, id: FileId) -> &mut Inode {
        self.inodes.get_mut(&id).expect("a file is kept while it is named or open")
    }

    pub(super) fn open(&mut self, path: &Path) -> io::Result<FileId> {
        let id = self.find(path)?;
        self.inode(id).handles += 1;
        Ok(id)
    }

    pub(super) fn close(&mut self, id: FileId) {
        self.inode(id).handles -= 1;
    }

    pub(super) fn create(&mut self, path: &Path) -> io::Result<FileId> {
        if let Ok(id) = self.find(path) {
            self.inode(id).truncate(0);
        } else {
            let to = Some(self.free_to_name(path)?);
            self.last_id += 1;
            self.inodes.insert(self.last_id, Inode::default());
            self.record(Move { file: self.last_id, from: None, to });
        }
        self.open(path)
    }

    /// Does nothing unless both have a file of that name.
    pub fn restore_file(&mut self, copy: &Self, path: &Path) {
        if let (Ok(id), Ok(old)) = (self.find(path), copy.find(path)) {
            let inode = self.inode(id);
            let handles = inode.handles;
            *inode = copy.inodes[&old].clone();
            inode.handles = handles;
        }
    }

    pub(super) fn create_dir(&mut self, path: &Path) -> io::Result<()> {
        let path = tidy(path);
        if self.names.contains_key(&path) {
            return Err(ErrorKind::AlreadyExists.into());
        }
        let below_root = path.ancestors().filter(|folder| folder.parent().is_some());
        self.folders.extend(below_root.map(Path::to_owned));
        Ok(())
    }

    pub(super) fn list(&self, dir: &Path) -> io::Result<Vec<String>> {
        let dir = self.folder(dir)?;
        let inside = self.names.keys().chain(&self.folders).filter(|p| p.parent() == Some(&dir));
        let mut names: Vec<String> =
            inside.filter_map(|path| Some(path.file_name()?.to_string_lossy().into())).collect();
        names.sort();
        Ok(names)
    }

    pub(super) fn rename(&mut self, from: &Path, to: &Path) -> io::Result<()> {
        let (file, to) = (self.find(from)?, Some(self.free_to_name(to)?));
        self.record(Move { file, from: Some(tidy(from)), to });
        Ok(())
    }

    pub(super) fn remove(&mut self, path: &Path) -> io::Result<()> {
        self.record(Move { file: self.find(path)?, from: Some(tidy(path)), to: None });
        Ok(())
    }

    pub(super) fn sync_dir(&mut self, dir: &Path) -> io::Result<()> {
        // A move between two folders takes the earlier changes of both along with it.
        let mut synced = BTreeSet::from([self.folder(dir)?]);
        let mut due = Vec::new();
        for index in (0..self.unsynced.len()).rev() {
            if self.unsynced[index].folders().any(|folder| synced.contains(folder)) {
                let change = self.unsynced.remove(index);
                synced.extend(change.folders().map(Path::to_owned));
                due.push(change);
            }
        }
        due.iter().rev().for_each(|change| change.apply(&mut self.durable_names));
        self.free_unreachable();
        Ok(())
    }

    pub fn lose_power(&mut self, random: &mut SmallRng) {
        let rate = survival_rate(random);
        for change in self.unsynced.drain(..).filter(|_| random.random_bool(rate)) {
            change.apply(&mut self.durable_names);
        }
        self.names = self.durable_names.clone();
        for inode in self.inodes.values_mut() {
            inode.save_some(random);
            *inode = inode.holding(&inode.durable);
        }
        self.free_unreachable();
    }

    /// A copy of what a reader sees now, with all of it durable.
    pub fn settled(&self) -> Self {
        let copy = |id: &FileId| (*id, self.inodes[id].holding(&self.inodes[id].cached));
        Self {
            inodes: self.names.values().map(copy).collect(),
            last_id: self.last_id,
            folders: self.folders.clone(),
            names: self.names.clone(),
            durable_names: self.names.clone(),
            unsynced: Vec::new(),
        }
    }

    pub(super) fn with_files_of(&self, other: &Self, is_swapped: impl Fn(&Path) -> bool) -> Self {
        let mut mixed = self.clone();
        mixed.folders.extend(other.folders.iter().cloned());
        mixed.names.retain(|path, _| !is_swapped(path));
        for (path, id) in other.names.iter().filter(|(path, _)| is_swapped(path)) {
            mixed.last_id += 1;
            mixed.inodes.insert(mixed.last_id, other.inodes[id].clone());
            mixed.names.insert(path.clone(), mixed.last_id);
        }
        mixed.settled()
    }

    pub fn sizes(&self) -> Vec<(PathBuf, u64)> {
        self.names.iter().map(|(path, id)| (path.clone(), self.inodes[id].cached.size())).collect()
    }

    pub fn saved_since(&self, time: Duration) -> Vec<Vec<u8>> {
        let inodes = self.durable_names.values().map(|id| &self.inodes[id]);
        inodes.filter(|inode| inode.written_at >= time).map(|it| it.durable.to_vec()).collect()
    }

    pub fn saved(&self, path: &Path) -> Option<Vec<u8>> {
        self.durable_names.get(&tidy(path)).map(|id| self.inodes[id].durable.to_vec())
    }

    pub fn flip_bit(&mut self, path: &Path, offset: u64) -> io::Result<()> {
        let inode = self.inode(self.find(path)?);
        let _not_synced_yet = inode.durable.flip_bit(offset);
        inode.cached.flip_bit(offset)
    }

    pub fn has_flipped_bit(&self, path: &Path) -> bool {
        self.find(path).is_ok_and(|id| self.inodes[&id].cached.has_flipped_bit)
    }

    pub(super) fn find(&self, path: &Path) -> io::Result<FileId> {
        self.names.get(&tidy(path)).copied().ok_or(ErrorKind::NotFound.into())
    }

    fn folder(&self, path: &Path) -> io::Result<PathBuf> {
        let path = tidy(path);
        let exists = path.parent().is_none() || self.folders.contains(&path);
        exists.then_some(path).ok_or(ErrorKind::NotFound.into())
    }

    fn free_to_name(&self, path: &Path) -> io::Result<PathBuf> {
        let path = tidy(path);
        self.folder(path.parent().ok_or(ErrorKind::IsADirectory)?)?;
        if self.folders.contains(&path) { Err(ErrorKind::IsADirectory.into()) } else { Ok(path) }
    }

    fn record(&mut self, change: Move) {
        change.apply(&mut self.names);
        self.unsynced.push(change);
    }

    fn free_unreachable(&mut self) {
        let named = self.names.values().chain(self.durable_names.values());
        let kept: BTreeSet<_> =
            named.chain(self.unsynced.iter().map(|moved| &moved.file)).collect();
        self.inodes.retain(|id, inode| inode.handles > 0 || kept.contains(id));
    }
}
