//! Files that a disk has garbled. What is read back must be what was written, or nothing.

use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::time::Duration;

use bytes::Bytes;
use stratum_host::sim::{Sim, SimMachine};
use stratum_log::{AppendId, LogletId, MetaStore, Offset, Record, SegmentNumber, Version};
use stratum_loglets::storage::{Settings, Storage, Write};
use stratum_meta::Meta;
use stratum_store::{MemoryStore, Store};
use stratum_types::{LogId, NodeId};

use super::peers;
use crate::Target;

type Files = Vec<(PathBuf, Vec<u8>)>;

const LOGLET: LogletId = LogletId { log: LogId(1), segment: SegmentNumber(1) };
const RECORDS: u64 = 40;
const SETTLING: Duration = Duration::from_secs(1);

fn record(offset: u64) -> Record {
    let payload = vec![offset as u8; offset as usize * 3].into();
    Record { id: AppendId { writer: 7, sequence: offset }, payload }
}

static LOG_FILES: LazyLock<Files> = LazyLock::new(|| {
    files_after(async |sim| {
        let storage = Storage::open(sim.machine("n1").boot(), Settings::tiny()).await.unwrap();
        for first in (0..RECORDS).step_by(4) {
            let (records, first) = ((first..first + 4).map(record).collect(), Offset(first));
            storage
                .write(Write::Records { loglet: LOGLET, first, committed: first, records }, drop);
            sim.sleep(SETTLING / 10).await;
        }
        storage.write(Write::Seal { loglet: LOGLET }, drop);
        sim.sleep(SETTLING).await;
    })
});

pub(super) const LOG: Target = Target {
    name: "log_files",
    samples: || samples(&LOG_FILES),
    run: |input| {
        with_one_replaced(&LOG_FILES, input, async |sim| {
            let opening = Storage::open(sim.machine("n1").boot(), Settings::tiny());
            let Ok(storage) = opening.await else { return };
            for offset in 0..RECORDS {
                let read = storage.read(LOGLET, Offset(offset), Offset(offset + 1), 1).await;
                assert!(read.is_empty() || read == [record(offset)], "{offset} is {read:?}");
            }
        })
    },
    rounds: 3_000,
};

async fn start_meta(sim: &Sim) -> std::io::Result<std::sync::Arc<Meta>> {
    let settings = stratum_meta::Settings { seeds: vec![NodeId(1)], ..Default::default() };
    Meta::start(peers::start(sim, 1).await, settings).await
}

static META_FILES: LazyLock<Files> = LazyLock::new(|| {
    files_after(async |sim| {
        let meta = start_meta(sim).await.unwrap();
        meta.found(vec![NodeId(1)], Vec::new()).await.unwrap();
        for key in ["a", "b", "c"] {
            meta.swap(key, Version::ZERO, key.repeat(9).into()).await.unwrap();
        }
    })
});

pub(super) const META_STORE: Target = Target {
    name: "meta_file",
    samples: || samples(&META_FILES),
    run: |input| {
        with_one_replaced(&META_FILES, input, async |sim| {
            let Ok(meta) = start_meta(sim).await else { return };
            if let Ok(register) = meta.read("b").await {
                assert!(register.version == Version::ZERO || register.value == "b".repeat(9));
            }
        })
    },
    rounds: 1_000,
};

const ROWS: [(&[u8], &[u8]); 3] = [(b"a", b"1"), (b"bb", b""), (b"c", &[3; 200])];

fn store(sim: &Sim, file: &str) -> MemoryStore {
    MemoryStore::open(sim.host().disk(), file).unwrap()
}

fn checkpoint(sim: &Sim) -> (String, Bytes) {
    let (store, values) = (store(sim, "donor"), ROWS.map(|(_, value)| Bytes::from(value)));
    store
        .write(&mut ROWS.iter().zip(&values).map(|((key, _), value)| (*key, Some(&value[..]))))
        .unwrap();
    let checkpoint = store.checkpoint().unwrap();
    let file = checkpoint.files().remove(0);
    let contents = checkpoint.read(&file.name, 0, file.size as usize).unwrap();
    (file.name, contents)
}

/// Of the store in memory. RocksDB's are in its own format, and it checks them itself.
pub(super) const SNAPSHOT: Target = Target {
    name: "snapshot",
    samples: || vec![checkpoint(&Sim::new(0)).1.into()],
    run: |input| {
        let sim = Sim::new(0);
        let ((name, sound), store) = (checkpoint(&sim), store(&sim, "receiver"));
        let mut incoming = store.receive().unwrap();
        let installed = incoming.append(&name, input).and_then(|()| incoming.install());
        assert_eq!(installed.is_ok(), input == sound);
    },
    rounds: 20_000,
};

fn files_after(work: impl AsyncFnOnce(&Sim)) -> Files {
    let sim = Sim::new(0);
    sim.run(async {
        work(&sim).await;
        let machine: SimMachine = sim.machine("n1");
        let disk = machine.boot().disk();
        let read = |path: PathBuf| (path.clone(), disk.read_whole(&path).unwrap().unwrap());
        machine.files().into_iter().map(|(path, _)| read(path)).collect()
    })
}

/// The first byte says which file the rest is. Files that are only zeros would waste the damage.
fn samples(files: &Files) -> Vec<Vec<u8>> {
    let used = (0..).zip(files).filter(|(_, (_, contents))| contents.iter().any(|&it| it != 0));
    used.map(|(index, (_, contents))| [&[index], &contents[..]].concat()).collect()
}

fn with_one_replaced(files: &Files, input: &[u8], check: impl AsyncFnOnce(&Sim)) {
    let (Some((&chosen, garbled)), sim) = (input.split_first(), Sim::new(0)) else { return };
    sim.run(async {
        let disk = sim.machine("n1").boot().disk();
        for (index, (path, sound)) in files.iter().enumerate() {
            let is_chosen = index == usize::from(chosen) % files.len();
            disk.create_dir(path.parent().unwrap_or(Path::new(""))).unwrap();
            disk.replace_whole(path, if is_chosen { garbled } else { sound }).unwrap();
        }
        check(&sim).await;
    });
}
