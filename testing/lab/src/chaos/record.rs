//! What clients sent and got. A record is a file of entries, at about 30 bytes an operation.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::time::{Instant, SystemTime};

use anyhow::{Context, bail};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

const MAGIC: &[u8] = b"stratum chaos record 1\n";
const OP_BYTES_MIN: usize = 16;
const COMPLAINTS_MAX: usize = 200;

/// A length of time, or a time since 1970.
pub type Micros = u64;
pub const SECOND: Micros = 1_000_000;

/// Names one write, and is the value that it writes. Zero stands for no value.
pub type Stamp = u64;

/// The wall clock as it was at the first call, plus the time since, so that it never steps.
pub fn now() -> Micros {
    static START: LazyLock<(SystemTime, Instant)> =
        LazyLock::new(|| (SystemTime::now(), Instant::now()));
    let time = START.0 + START.1.elapsed();
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_micros() as Micros
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Object {
    Row(u32),
    /// Two rows of a partition, which are written together and read by a scan.
    Pair(u32),
    /// A row to which each write adds one. Its sum serves as its version.
    Counter(u32),
    /// In the namespace. Its version counts the writes to it.
    Node(u32),
    /// An ephemeral node. Its version is the zxid that created it.
    Lock(u32),
}

impl Object {
    pub fn is_in_table(self) -> bool {
        matches!(self, Self::Row(_) | Self::Pair(_) | Self::Counter(_))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// Behaves as an application does, and moves to another node when one fails it.
    Load,
    /// Stays with one node whatever becomes of it, and never retries.
    Probe,
    /// Sends each write twice with the same ID, through different nodes.
    Replay,
    /// Contends for a lock, or keeps a watch.
    Recipe,
    /// Reads everything once the load has ended.
    ReadBack,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    Read,
    Write(Stamp),
    /// Writes only if the object is at the version expected.
    Swap {
        stamp: Stamp,
        expected: u64,
    },
    /// A read by a client whose watch, set at this version, had not fired when the answer came.
    Audit {
        watched: u64,
    },
    /// The operation spans a time in which the client had the lock and a live session.
    Hold,
    /// Waits for the lock of an abandoned session to go.
    AwaitExpiry,
}

impl Request {
    pub fn stamp(self) -> Option<Stamp> {
        match self {
            Self::Write(stamp) | Self::Swap { stamp, .. } => Some(stamp),
            _ => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// Both are zero before the first write.
    Saw {
        version: u64,
        stamp: Stamp,
    },
    /// Only the namespace has a zxid.
    Applied {
        version: u64,
        zxid: u64,
    },
    /// The version was not the one expected, or the lock was no longer this client's.
    Rejected,
    /// The cluster promised that nothing changed.
    Refused,
    Unknown,
    /// An answer that no write explains: damaged bytes, another key's row, or half of a pair.
    Garbled,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Op {
    /// Which record it is from, and so whose clock timed it.
    #[serde(skip)]
    pub source: u16,
    pub role: Role,
    /// Numbers a namespace connection, whose operations are recorded in the order sent. Else zero.
    pub connection: u32,
    pub object: Object,
    pub request: Request,
    pub outcome: Outcome,
    pub began: Micros,
    pub took: u32,
}

impl Op {
    /// One that is about to be sent.
    pub fn begin(role: Role, object: Object, request: Request) -> Self {
        let outcome = Outcome::Unknown;
        Self { source: 0, role, connection: 0, object, request, outcome, began: now(), took: 0 }
    }

    pub fn end(self, outcome: Outcome) -> Self {
        self.end_at(now(), outcome)
    }

    pub fn end_at(self, time: Micros, outcome: Outcome) -> Self {
        let took = time.saturating_sub(self.began).try_into().unwrap_or(u32::MAX);
        Self { outcome, took, ..self }
    }

    pub fn ended(&self) -> Micros {
        self.began + Micros::from(self.took)
    }

    pub fn is_answered(&self) -> bool {
        !matches!(self.outcome, Outcome::Refused | Outcome::Unknown)
    }
}

#[derive(Serialize, Deserialize)]
enum Entry {
    Op(Op),
    /// The words of a refusal, the first time that they were heard.
    Complaint(String),
}

/// Shared by a load's threads.
pub struct Recorder {
    /// The first failure to write takes the file's place.
    file: Mutex<anyhow::Result<BufWriter<File>>>,
    complaints: Mutex<BTreeSet<String>>,
}

impl Recorder {
    pub fn create(path: &Path) -> anyhow::Result<Self> {
        let file = File::create(path).with_context(|| format!("cannot make {}", path.display()))?;
        let mut file = BufWriter::with_capacity(256 << 10, file);
        file.write_all(MAGIC)?;
        Ok(Self { file: Mutex::new(Ok(file)), complaints: Mutex::default() })
    }

    pub fn record(&self, op: Op) {
        self.write(&Entry::Op(op));
    }

    pub fn complain(&self, words: &str) {
        let mut heard = self.complaints.lock();
        if heard.len() < COMPLAINTS_MAX && !heard.contains(words) {
            heard.insert(words.into());
            self.write(&Entry::Complaint(words.into()));
        }
    }

    pub fn finish(self) -> anyhow::Result<()> {
        let flushed = self.file.into_inner().and_then(|mut file| Ok(file.flush()?));
        flushed.context("cannot write the record")
    }

    fn write(&self, entry: &Entry) {
        let mut file = self.file.lock();
        if let Ok(Err(error)) = file.as_mut().map(|file| postcard::to_io(entry, file).map(drop)) {
            *file = Err(error.into());
        }
    }
}

/// Several records, one after another.
#[derive(Default)]
pub struct History {
    pub ops: Vec<Op>,
    pub complaints: BTreeSet<String>,
}

impl History {
    pub fn read(paths: &[PathBuf]) -> anyhow::Result<Self> {
        let mut history = Self::default();
        // Growing would copy gigabytes, and room that is never touched costs nothing.
        let bytes: u64 = paths.iter().flat_map(std::fs::metadata).map(|it| it.len()).sum();
        let _ = history.ops.try_reserve_exact(bytes as usize / OP_BYTES_MIN);
        for (source, path) in (0..).zip(paths) {
            history.add(source, path).with_context(|| format!("cannot use {}", path.display()))?;
        }
        Ok(history)
    }

    fn add(&mut self, source: u16, path: &Path) -> anyhow::Result<()> {
        let bytes = std::fs::read(path)?;
        let Some(mut rest) = bytes.strip_prefix(MAGIC) else {
            bail!("it is not a record that `stratum-lab chaos` made")
        };
        while !rest.is_empty() {
            let entry;
            (entry, rest) = postcard::take_from_bytes(rest).context("its load was cut short")?;
            match entry {
                Entry::Op(op) => self.ops.push(Op { source, ..op }),
                Entry::Complaint(words) => drop(self.complaints.insert(words)),
            }
        }
        Ok(())
    }
}
