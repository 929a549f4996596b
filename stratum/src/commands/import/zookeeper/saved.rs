//! A ZooKeeper's files as a source: its newest snapshot, and the logs that follow.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use stratum_import::Summary;
use stratum_namespace::Namespace;
use stratum_namespace::model::Zxid;

use super::history::History;
use super::tree::Tree;
use super::{Owners, log, snapshot};
use crate::commands::import::files::{Stamps, cannot_read};
use crate::commands::import::scratch::Scratch;
use crate::commands::import::{Reading, Source};

#[derive(clap::Args)]
pub struct LogOptions {
    /// ZooKeeper's dataLogDir [default: beside the snapshot]
    #[arg(long, value_name = "FOLDER", requires = "snapshot")]
    logs: Option<PathBuf>,
    /// Take the snapshot alone, and lose the writes from when it began
    #[arg(long, requires = "snapshot", conflicts_with = "logs")]
    without_logs: bool,
    /// The leader's last zxid, as `srvr` shows it. The files must reach it
    #[arg(long, value_name = "ZXID", requires = "snapshot", conflicts_with = "without_logs")]
    #[arg(value_parser = parse_zxid)]
    last_zxid: Option<Zxid>,
    /// A lone server's last zxid cannot be had. Accept that the copy may lack its newest files
    #[arg(long, requires = "snapshot", conflicts_with_all = ["without_logs", "last_zxid"])]
    without_last_zxid: bool,
}

pub struct Saved {
    path: PathBuf,
    options: LogOptions,
    owners: Owners,
    stamps: Stamps,
}

struct Files {
    snapshot: PathBuf,
    /// Oldest first.
    logs: Vec<PathBuf>,
}

impl Saved {
    pub fn new(path: PathBuf, options: LogOptions, owners: Owners) -> Self {
        Self { path, options, owners, stamps: Stamps::default() }
    }

    fn find_files(&self) -> anyhow::Result<Files> {
        let mut snapshot = std::path::absolute(&self.path)?;
        if snapshot.metadata().with_context(|| cannot_read(&self.path))?.is_dir() {
            let newest = numbered_files(&self.path, "snapshot")?.pop();
            let none = || format!("{} has no snapshot of ZooKeeper's", self.path.display());
            snapshot = newest.with_context(none)?.1;
        }
        if self.options.without_logs {
            return Ok(Files { snapshot, logs: Vec::new() });
        }
        let folder = self.options.logs.as_deref().or(snapshot.parent()).unwrap_or(&snapshot);
        let mut logs = numbered_files(folder, "log")?;
        ensure!(
            !logs.is_empty(),
            "{} has no transaction log, and a snapshot lacks the writes from when it began; name \
             the dataLogDir with --logs, or accept that loss with --without-logs",
            folder.display()
        );
        let taken = zxid_in_name(&snapshot, "snapshot").with_context(|| {
            format!("{} is not named snapshot.ZXID, as ZooKeeper names it", snapshot.display())
        })?;
        // A log is named for its first transaction.
        logs.drain(..logs.partition_point(|(first, _)| *first <= taken).saturating_sub(1));
        Ok(Files { snapshot, logs: logs.into_iter().map(|(_, path)| path).collect() })
    }
}

impl Files {
    fn stamps(&self) -> anyhow::Result<Stamps> {
        Stamps::of(self.logs.iter().chain([&self.snapshot]).map(PathBuf::as_path))
    }

    /// After an election clients see the new epoch's first zxid, though no transaction has it.
    fn start_of_epoch(&self) -> anyhow::Result<Zxid> {
        let path = self.snapshot.with_file_name("currentEpoch");
        let read = || anyhow::Ok(std::fs::read_to_string(&path)?.trim().parse::<i32>()?);
        let epoch = if path.exists() { read().with_context(|| cannot_read(&path))? } else { 0 };
        Ok(Zxid(i64::from(epoch) << 32))
    }
}

impl Source for Saved {
    type Database = Namespace;

    fn read(&mut self, scratch: &Scratch) -> anyhow::Result<Reading> {
        let (files, tree) = (self.find_files()?, Tree(scratch));
        self.stamps = files.stamps()?;
        let Files { snapshot, logs } = &files;
        let highest = snapshot::read(snapshot, tree).with_context(|| cannot_read(snapshot))?;
        let taken = zxid_in_name(snapshot, "snapshot").unwrap_or_default();
        let elected = files.start_of_epoch()?;
        if self.options.without_logs {
            tree.assign(&self.owners)?;
            return tree.describe(taken.max(highest).max(elected));
        }
        let others = numbered_files(snapshot.parent().unwrap_or(snapshot), "snapshot")?;
        let mut history = History::new(taken, others.iter().map(|it| it.0).chain([highest]));
        for path in logs {
            log::replay(path, tree, &mut history).with_context(|| cannot_read(path))?;
        }
        history.check_has_no_gap(tree)?;
        history.check_end(elected, self.options.last_zxid)?;
        ensure!(
            self.options.last_zxid.is_some() || self.options.without_last_zxid,
            "a copy cannot show that it has the newest files, and these end at zxid {:#x}. Give \
             the source's last zxid as --last-zxid: that of `srvr`, or the one that this message \
             shows for the server's own folder. If neither can be had, give --without-last-zxid",
            history.last.0
        );
        tree.assign(&self.owners)?;
        tree.describe(history.last.max(elected))
    }

    fn find_change(&mut self, _: Summary) -> anyhow::Result<Option<String>> {
        Ok(self.find_files()?.stamps()?.change_since(&self.stamps))
    }
}

/// Those of one kind, by the zxids in their names.
fn numbered_files(folder: &Path, kind: &str) -> anyhow::Result<Vec<(Zxid, PathBuf)>> {
    let inner = folder.join("version-2");
    let (folder, mut files) = (if inner.is_dir() { &inner } else { folder }, Vec::new());
    for entry in folder.read_dir().with_context(|| cannot_read(folder))? {
        let path = entry?.path();
        files.extend(zxid_in_name(&path, kind).map(|zxid| (zxid, path)));
    }
    files.sort();
    Ok(files)
}

/// A compressed snapshot has an extension after its zxid.
fn zxid_in_name(path: &Path, kind: &str) -> Option<Zxid> {
    let mut parts = path.file_name()?.to_str()?.split('.');
    let digits = (parts.next()? == kind).then(|| parts.next())??;
    i64::from_str_radix(digits, 16).ok().map(Zxid)
}

fn parse_zxid(text: &str) -> Result<Zxid, &'static str> {
    let zxid = text.strip_prefix("0x").and_then(|digits| i64::from_str_radix(digits, 16).ok());
    zxid.filter(|&it| it >= 0).map(Zxid).ok_or("write it as ZooKeeper does, such as 0x20000004b")
}
