//! Rebuilding the state from the disk, and deciding whether the disk is still itself.
//!
//! A commit is *vouched for* if the manifest, a later commit or the machine says that it was synced.
//!
//! | flaw                          | vouched for                 | not vouched for |
//! |-------------------------------|-----------------------------|-----------------|
//! | in a chunk                    | a hole, below the same tail | torn: dropped   |
//! | in a header or a directory    | a new `DiskId`              | torn: dropped   |
//!
//! Nothing that is found here is ever written to again, since its last sync may have failed.
//!
//! A missing file, or a missing or damaged manifest, means a new `DiskId` too. A file with
//! another's stamp is no damage but an operator's mistake, so it is refused and left as it is.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use bytes::Bytes;
use stratum_host::{Disk, File, Host};
use stratum_types::{DataOwner, DiskId};

use super::format::{self, Address, FileNumber, Found, Listed, Manifest, Salt};
use super::lineage::{Lineage, Reach};
use super::state::{Extent, Files, LogFile, State};

/// Nothing of this may be shown until a new manifest is saved, since the ID may be new.
pub struct Recovered {
    pub owner: DataOwner,
    pub disk_id: DiskId,
    pub state: State,
}

pub async fn recover(
    host: &Host,
    owner: DataOwner,
    extent_bytes_max: u64,
) -> io::Result<Recovered> {
    let recovery = Recovery {
        host: host.clone(),
        owner,
        extent_bytes_max,
        state: State::default(),
        files: BTreeMap::new(),
        latest: None,
    };
    host.unblock(move || recovery.run()).await
}

struct Recovery {
    host: Host,
    owner: DataOwner,
    extent_bytes_max: u64,
    state: State,
    files: BTreeMap<FileNumber, Scanned>,
    /// Held back until it is known whether a later commit vouches for it.
    latest: Option<Found>,
}

/// While recovery runs, `file.listed.end` is how far the file is vouched for.
struct Scanned {
    file: LogFile,
    accepted_bytes: u64,
}

impl Recovery {
    fn run(mut self) -> io::Result<Recovered> {
        let disk = &*self.host.disk();
        let present = list_files(disk)?;
        let manifest = Manifest::load(disk)?;
        let listed = manifest.as_ref().map(|manifest| &manifest.files);
        if let Some(manifest) = &manifest {
            manifest.stamp.map_or(Ok(()), |stamp| self.owner.check("log/manifest", stamp))?;
            self.state.loglet_states = manifest.loglet_states.clone();
            self.state.reach = Reach::of(disk, manifest.disk_id);
        }
        for &number in &present {
            match listed.map(|files| files.get(&number)) {
                Some(None) => self.state.spares.push_back((number, self.host.now())),
                listing => self.replay_file(disk, number, listing.flatten().copied())?,
            }
        }
        self.settle_latest()?;
        // The writer was in one of these. A commit that it cut off must not return after later ones.
        for Scanned { file, .. } in self.files.values().rev().take(2) {
            cut_durably(&*file.handle, file.handle.size()?)?;
        }

        let lost_commits = self.count_lost_bytes();
        let mut disk_id = match &manifest {
            None if present.is_empty() => DiskId(self.host.random()),
            None => self.new_identity("storage.manifest_lost", "the manifest"),
            Some(manifest) if manifest.files.keys().any(|number| !present.contains(number)) => {
                self.new_identity("storage.file_lost", "a log file")
            }
            Some(_) if lost_commits => self.new_identity("storage.commit_lost", "a commit"),
            Some(manifest) => manifest.disk_id,
        };
        let used = listed.into_iter().flat_map(BTreeMap::keys).chain(&present);
        let next = used.max().map_or(FileNumber(1), |&last| last + 1);
        let files = self.files.into_iter().map(|(number, scanned)| (number, scanned.file));
        self.state.files = Files::recovered(files.collect(), next);
        self.state.reach = Reach::of(disk, disk_id);
        if self.state.reach.is_beyond(&self.state.files) {
            self.host.mark("storage.rollback_found");
            tracing::error!(
                "the log's files lack what this machine acknowledged, so the data folder is an \
                 older copy; this node has no say in where its logs end until it has caught up"
            );
            disk_id = disk_id.after_rollback(self.host.random());
        }
        let watermark = disk.watermark("log");
        let found = manifest.filter(|it| it.disk_id == disk_id).map(|it| it.lineage);
        let recovered = self.state.files.iter().map(|(_, file)| file.listed);
        self.state.lineage = Lineage::begin(&self.host, &watermark, found, recovered);
        self.state.watermark = watermark;
        Ok(Recovered { owner: self.owner, disk_id, state: self.state })
    }

    fn replay_file(
        &mut self,
        disk: &dyn Disk,
        number: FileNumber,
        listed: Option<Listed>,
    ) -> io::Result<()> {
        let handle = disk.open(&number.path())?;
        let capacity = handle.size()?;
        let mut contents = vec![0; capacity as usize];
        handle.read_at(0, &mut contents).map_err(|error| unreadable(number, error))?;
        let (contents, start) = (Bytes::from(contents), Address { file: number, byte: 0 });
        // Zero would match at every byte of an unused file.
        let shown = Salt::at_start_of(&contents).filter(|salt| salt.0 != 0);
        // By the file's own salt, for under the manifest's another's file would pass for damage.
        if let Some(first) = shown.and_then(|it| format::scan(start, it, contents.clone()).next())
            && let Some(stamp) = first?.directory.stamp
        {
            self.owner.check(&number.path().to_string_lossy(), stamp)?;
        }
        let listed = listed
            .unwrap_or_else(|| Listed::unused(shown.unwrap_or_else(|| Salt(self.host.random()))));
        let file = LogFile { handle, listed, capacity };
        self.files.insert(number, Scanned { file, accepted_bytes: 0 });

        for commit in format::scan(start, listed.salt, contents) {
            let commit = commit?;
            let vouched = commit.directory.previous_end;
            if let Some(Scanned { file, .. }) = self.files.get_mut(&vouched.file) {
                file.listed.end = file.listed.end.max(vouched.byte);
            }
            self.settle_latest()?;
            self.latest = Some(commit);
        }
        Ok(())
    }

    /// Applies the commit that was held back, unless it is torn.
    fn settle_latest(&mut self) -> io::Result<()> {
        let Some(commit) = self.latest.take() else { return Ok(()) };
        let scanned = self.files.get_mut(&commit.address.file).expect("its file was scanned");
        let (intact, damaged): (Vec<_>, Vec<_>) =
            commit.directory.chunks.iter().partition(|(_, chunk)| commit.holds_intact(chunk));
        if self.state.reach.get() == Some(commit.end()) {
            scanned.file.listed.end = scanned.file.listed.end.max(commit.end().byte);
        }
        if commit.end().byte > scanned.file.listed.end {
            if !damaged.is_empty() {
                self.host.mark("storage.torn_commit_dropped");
                return Ok(());
            }
            if !is_durable(&self.host, &commit, &self.state.reach)? {
                self.host.mark("storage.unsaved_commit_dropped");
                // Or the next recovery might be unable to read the file.
                return cut_durably(&*scanned.file.handle, commit.address.byte);
            }
            scanned.file.listed.end = commit.end().byte;
        }
        scanned.accepted_bytes += commit.stored.len() as u64;
        for change in &commit.directory.changes {
            self.state.apply(change);
        }
        while self.state.sweep() {}
        let extent = |chunk| Extent::new(chunk, commit.address.byte..commit.end().byte);
        for (loglet, chunk) in intact {
            self.state.add_extent(loglet, extent(chunk), self.extent_bytes_max);
        }
        for (loglet, chunk) in damaged {
            self.state.add_unreadable(loglet, extent(chunk));
            self.host.mark("storage.hole_recovered");
            tracing::warn!(?loglet, offsets = ?chunk.offsets(), "records are damaged; check this disk");
        }
        Ok(())
    }

    /// Notes how much of each file is vouched for but unreadable, and says if any of that is new.
    fn count_lost_bytes(&mut self) -> bool {
        let mut is_new = false;
        for Scanned { file, accepted_bytes } in self.files.values_mut() {
            let lost_bytes = file.listed.end - *accepted_bytes;
            is_new |= lost_bytes > file.listed.lost_bytes;
            file.listed.lost_bytes = lost_bytes;
        }
        is_new
    }

    fn new_identity(&self, mark: &'static str, lost: &str) -> DiskId {
        self.host.mark(mark);
        tracing::error!(
            "{lost} is missing or damaged, so this node rejoins as if its disk were new; check the disk"
        );
        DiskId(self.host.random())
    }
}

/// The last commit may be only in the page cache. If its sync failed, neither another sync nor
/// writing it again need save it. But then it was never acknowledged.
fn is_durable(host: &Host, commit: &Found, reach: &Reach) -> io::Result<bool> {
    host.mark("storage.last_commit_checked");
    let (start, end) = (commit.address, commit.end());
    match host.disk().read_durable(&start.file.path(), start.byte..end.byte) {
        Ok(saved) => Ok(saved == commit.stored),
        // The fault may be a passing one, so only the machine that wrote the commit can say that
        // nothing is lost. A reach that is further back dates from before a run on another machine,
        // or of a build that keeps none.
        Err(_) if [Some(start), Some(commit.directory.previous_end)].contains(&reach.get()) => {
            Ok(false)
        }
        Err(error) => Err(unreadable(start.file, error)),
    }
}

/// Nothing can tell whether those bytes were acknowledged, so they are not given up.
fn unreadable(file: FileNumber, error: io::Error) -> io::Error {
    let advice = "if a write to this disk has failed since it was mounted, mount it afresh; \
        otherwise check or replace it";
    io::Error::new(
        error.kind(),
        format!("cannot read {}: {error}; {advice}", file.path().display()),
    )
}

fn cut_durably(file: &dyn File, size: u64) -> io::Result<()> {
    file.truncate(size)?;
    file.sync()
}

fn list_files(disk: &dyn Disk) -> io::Result<BTreeSet<FileNumber>> {
    disk.create_dir(format::folder())?;
    // The manifest of a killed process may not be durable yet, and files are reused on its word.
    disk.sync_dir(format::folder())?;
    let names = disk.list(format::folder())?;
    Ok(names.iter().filter_map(|name| FileNumber::from_name(name)).collect())
}
