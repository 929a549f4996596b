//! Copies of a dataDir that are cut, damaged or incomplete. ZooKeeper 3.8.0 wrote both originals,
//! with a `preAllocSize` of 8 KiB, and was restarted twice meanwhile.

use std::fs;
use std::path::{Path, PathBuf};

use clap::{Args, Command, FromArgMatches, arg};
use stratum_namespace::machine::Record;

use super::{LogOptions, Saved};
use crate::commands::import::Source;
use crate::commands::import::scratch::{RECORDS, Scratch};

struct Folder {
    folder: tempfile::TempDir,
    scratch: Scratch,
}

impl Folder {
    fn copy(original: &str) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let original = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/zookeeper").join(original);
        for file in original.read_dir().unwrap().map(Result::unwrap) {
            fs::copy(file.path(), folder.path().join(file.file_name())).unwrap();
        }
        Self { folder, scratch: Scratch::new().unwrap() }
    }

    fn file(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    fn remove(&self, names: &[&str]) {
        names.iter().for_each(|name| fs::remove_file(self.file(name)).unwrap());
    }

    fn read(&mut self, options: &str) -> Result<Vec<Record>, String> {
        let command = LogOptions::augment_args(Command::new("").arg(arg!(--snapshot)));
        let words = ["", "--snapshot"].into_iter().chain(options.split_whitespace());
        let matches = command.get_matches_from(words);
        let read = |scratch: &Scratch| {
            let options = LogOptions::from_arg_matches(&matches).unwrap();
            Saved::new(self.folder.path().into(), options, super::Owners::default())
                .read(scratch)?;
            scratch.values(&[RECORDS]).collect::<anyhow::Result<_>>()
        };
        let records = read(&self.scratch).map_err(|why| format!("{why:#}"));
        self.scratch.clear();
        records
    }

    #[track_caller]
    fn assert_refused(&mut self, options: &str, cause: &str) {
        let why = self.read(options).unwrap_err();
        assert!(why.contains(cause), "{why}");
    }

    /// Cuts each file at each byte, and damages that byte, up to some way into its final zeros.
    fn assert_is_whole_or_refused(&mut self, options: &str) {
        let expected = self.read(options).unwrap();
        for file in Vec::from_iter(self.folder.path().read_dir().unwrap()) {
            let path = file.unwrap().path();
            let whole = fs::read(&path).unwrap();
            for at in 0..whole.len().min(end_of(&whole) + 20) {
                let with = |byte| [&whole[..at], &[byte], &whole[at + 1..]].concat();
                for bytes in [whole[..at].to_vec(), with(whole[at] ^ 4), with(!whole[at]), with(0)]
                {
                    fs::write(&path, bytes).unwrap();
                    let found = self.read(options).ok();
                    assert!(found.is_none_or(|it| it == expected), "{path:?} at byte {at}");
                }
            }
            fs::write(&path, whole).unwrap();
        }
    }
}

fn end_of(log: &[u8]) -> usize {
    log.iter().rposition(|&byte| byte != 0).unwrap() + 1
}

/// Only the files themselves can then show that something is wrong.
const UNKNOWN: &str = "--without-last-zxid";
const LEADERS: &str = "--last-zxid 0x300000004";

#[test]
fn a_folder_that_is_cut_or_damaged_at_any_byte_gives_the_whole_tree_or_is_refused() {
    let mut lone = Folder::copy("lone");
    lone.remove(&["snapshot.8"]);
    lone.assert_is_whole_or_refused(UNKNOWN);
    let mut leader = Folder::copy("leader");
    leader.remove(&["snapshot.200000004"]);
    leader.assert_is_whole_or_refused(LEADERS);
}

#[test]
fn a_missing_log_is_shown_by_the_digest_or_by_the_last_zxid() {
    let mut leader = Folder::copy("leader");
    let expected = leader.read(LEADERS).unwrap();
    leader.assert_refused(UNKNOWN, "may be behind");
    leader.assert_refused("--last-zxid 0x300000005", "was behind");
    leader.remove(&["snapshot.100000004", "snapshot.200000004"]);
    assert_eq!(leader.read(LEADERS), Ok(expected));
    leader.remove(&["log.200000001"]);
    leader.assert_refused(LEADERS, "digest");
    leader.remove(&["log.300000001"]);
    leader.assert_refused(LEADERS, "a log is missing");

    let mut lone = Folder::copy("lone");
    lone.remove(&["log.9"]);
    lone.assert_refused(UNKNOWN, "the last may be missing");
    lone.read("--last-zxid 0x8").unwrap();
}

#[test]
fn a_last_log_is_missed_though_the_one_before_goes_past_the_snapshot() {
    let mut lone = Folder::copy("lone");
    let expected = lone.read(UNKNOWN).unwrap();
    // A snapshot is named for the last transaction that was applied, and more may be logged by then.
    fs::rename(lone.file("snapshot.8"), lone.file("snapshot.7")).unwrap();
    assert_eq!(lone.read(UNKNOWN), Ok(expected));
    lone.remove(&["log.9"]);
    lone.assert_refused(UNKNOWN, "the last may be missing");
}

#[test]
fn a_copy_without_its_last_snapshot_and_last_log_is_refused() {
    let mut lone = Folder::copy("lone");
    lone.remove(&["snapshot.8", "log.9"]);
    lone.assert_refused("--last-zxid 0xc", "a log is missing");
    lone.assert_refused("", "cannot show that it has the newest files");
}

#[test]
fn a_gap_within_a_log_is_refused() {
    let mut lone = Folder::copy("lone");
    let mut log = fs::read(lone.file("log.9")).unwrap();
    let after = |record: usize| record + 13 + usize::from(log[record + 11]);
    log.drain(after(16)..after(after(16)));
    fs::write(lone.file("log.9"), log).unwrap();
    lone.assert_refused(UNKNOWN, "no file has the transactions from 0xa");
}

#[test]
fn what_a_crash_leaves_at_the_end_is_taken_once_the_last_zxid_is_confirmed() {
    let mut lone = Folder::copy("lone");
    let expected = lone.read(UNKNOWN).unwrap();
    fs::write(lone.file("log.d"), "").unwrap();
    lone.assert_refused(UNKNOWN, "log.d is empty");
    lone.assert_refused("--last-zxid 0xb", "log.d is empty");
    assert_eq!(lone.read("--last-zxid 0xc"), Ok(expected));

    lone.remove(&["log.d"]);
    let mut log = fs::read(lone.file("log.9")).unwrap();
    let end = end_of(&log);
    log[end - 20..].fill(0);
    fs::write(lone.file("log.9"), log).unwrap();
    lone.assert_refused(UNKNOWN, "unfinished record");
    lone.read("--last-zxid 0xb").unwrap();
}
