//! Logs that releases wrote must replay as they did there. Each `log-N.tar.xz` among the golden files
//! is a backup, in which a shard's first snapshot and its log must give every later snapshot, row for
//! row. One of those rows is a rolling digest of all that any entry wrote. See `docs/formats.md`.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;

use bytes::Bytes;
use stratum_cluster::{LayerSettings, standard_layers};
use stratum_host::sim::Sim;
use stratum_kv::Kv;
use stratum_namespace::Namespace;
use stratum_services::backup::{MemoryArchive, Vault};
use stratum_stack::testing::TestShard;
use stratum_stack::{Direction, Format, Position, Tag, Urgency, WallTime};
use stratum_table::Table;
use stratum_types::NodeId;

type Rows = BTreeMap<Bytes, Bytes>;

/// What a backup has of one shard, by position.
#[derive(Default)]
struct Recorded {
    snapshots: BTreeMap<u64, Rows>,
    entries: BTreeMap<u64, Bytes>,
}

fn unpack(format: Format) -> Arc<MemoryArchive> {
    let name = format!("log-{}", format.number());
    let folder = Path::new(env!("CARGO_TARGET_TMPDIR")).join(&name);
    fs::create_dir_all(&folder).unwrap();
    let packed = format!("{}/../tests/golden/{name}.tar.xz", env!("CARGO_MANIFEST_DIR"));
    let tar = Command::new("tar").args(["-xvJf", &packed, "-C"]).arg(&folder).output().unwrap();
    assert!(tar.status.success(), "{}", String::from_utf8_lossy(&tar.stderr));
    let archive = MemoryArchive::default();
    for path in String::from_utf8(tar.stdout).unwrap().lines().filter(|it| !it.ends_with('/')) {
        let object = fs::read(folder.join(path)).unwrap();
        archive.objects.lock().insert(path.trim_start_matches("./").into(), object.into());
    }
    fs::remove_dir_all(folder).unwrap();
    Arc::new(archive)
}

async fn read(archive: Arc<MemoryArchive>) -> BTreeMap<String, Recorded> {
    let names = Vec::from_iter(archive.objects.lock().keys().cloned());
    let (vault, mut shards) = (Vault::find(archive).await.unwrap(), BTreeMap::new());
    for name in &names {
        let [shard, kind @ ("rows" | "log"), numbers] = Vec::from_iter(name.split('/'))[..] else {
            continue;
        };
        let number = |index| numbers.split('-').nth(index).unwrap().parse::<u64>().unwrap();
        let recorded: &mut Recorded = shards.entry(shard.to_owned()).or_default();
        if kind == "rows" {
            let rows: Vec<(Bytes, Bytes)> = vault.get(name).await.unwrap();
            recorded.snapshots.entry(number(1)).or_default().extend(rows);
        } else {
            let entries: Vec<Bytes> = vault.get(name).await.unwrap();
            recorded.entries.extend((number(0)..).zip(entries));
        }
    }
    shards
}

/// A replica whose log begins after its store's end, so that it plays only what it is given.
async fn waiting_for_a_store(sim: &Sim) -> TestShard {
    let shard = TestShard::start(sim, 1, |parts| {
        standard_layers(parts, LayerSettings::default()).serve(Table).serve(Namespace).serve(Kv)
    })
    .await;
    shard.isolate(1);
    shard.log.at(NodeId(2)).append(Bytes::new(), Urgency::Normal, Box::new(drop));
    shard.log.trim(shard.log.tail());
    shard.heal();
    shard
}

/// Says which keys differ. The cursor names the log's segment, which a replay does not follow.
fn differences(replayed: &Rows, recorded: &Rows) -> Vec<String> {
    let cursor = [&Tag::of("player").bytes()[..], b"cursor"].concat();
    let only_recorded = recorded.keys().filter(|&key| !replayed.contains_key(key));
    let keys = replayed.keys().chain(only_recorded);
    let differing = keys.filter(|&key| *key != cursor && replayed.get(key) != recorded.get(key));
    let brief = |bytes: &Bytes| bytes.slice(..bytes.len().min(60));
    let describe = |key| {
        let [now, then] = [replayed, recorded].map(|rows| rows.get(key).map(brief));
        format!("{:?} is {now:?}, and was {then:?}", brief(key))
    };
    differing.take(10).map(describe).collect()
}

async fn check_shard(sim: &Sim, name: &str, Recorded { mut snapshots, entries }: Recorded) {
    let shard = waiting_for_a_store(sim).await;
    let mut rebuild = shard.replica(1).rebuild(shard.log.tail()).await.unwrap().unwrap();
    let (mut from, first) = snapshots.pop_first().unwrap();
    rebuild.put_rows(first.into_iter().collect()).await.unwrap();
    assert!(!snapshots.is_empty(), "{name} has nothing to compare");
    for (until, recorded) in snapshots {
        let part = (from..until).map(|position| entries[&position].clone()).collect();
        assert!(rebuild.replay(Position(from), part, WallTime(u64::MAX)).await.unwrap());
        let store = shard.store(1).snapshot();
        let replayed = store.range(&[], &[0xff], Direction::Forward).map(Result::unwrap).collect();
        let found = differences(&replayed, &recorded);
        assert!(
            found.is_empty(),
            "entries {from} to {until} of {name} replay otherwise: {found:#?}"
        );
        from = until;
    }
}

fn check_replays(format: Format) {
    let sim = Sim::new(1);
    sim.run(async {
        let shards = read(unpack(format)).await;
        assert!(shards.len() >= 2);
        for (name, recorded) in shards {
            check_shard(&sim, &name, recorded).await;
        }
    });
}

#[test]
fn a_log_of_format_7_replays_as_it_did() {
    check_replays(Format::Seventh);
}

#[test]
fn a_log_of_format_8_replays_as_it_did() {
    check_replays(Format::Eighth);
}
