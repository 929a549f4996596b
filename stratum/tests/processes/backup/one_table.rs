//! `stratum table restore`, and `table import --if-absent` after it.

use std::collections::BTreeMap;
use std::fs;
use std::time::Duration;

use futures::TryStreamExt;
use serde::Serialize;
use serde_json::{Value, json};
use stratum::node::table_restores::{Beginning, Vacancy};
use stratum_client::{Client, Mutation, Row, Transaction};
use stratum_lab::scratch_cluster::{ScratchCluster, eventually};
use stratum_table::{SavedRow, Settings};
use stratum_types::wire;
use tempfile::TempDir;
use tokio::runtime::Runtime;

use super::{PATIENCE, files_in, launch, table, wait, words};
use crate::{complaint, printed};

struct Site {
    cluster: ScratchCluster,
    backup: TempDir,
}

impl Site {
    fn start(nodes: u32) -> Self {
        let site =
            Self { cluster: launch("up --shards 2", nodes), backup: TempDir::new().unwrap() };
        printed(&site.cluster, &words(&site.filled("backup start BACKUP --ship-every 200ms")));
        site
    }

    fn filled(&self, line: &str) -> String {
        line.replace("BACKUP", self.backup.path().to_str().unwrap())
    }

    fn run(&self, line: &str) -> String {
        printed(&self.cluster, &words(&self.filled(&format!("table --timeout 120 {line}"))))
    }

    fn assert_refuses(&self, line: &str, why: &str) {
        let line = self.filled(&format!("table --timeout 120 {line}"));
        let said = complaint(&self.cluster, &words(&line));
        assert!(said.contains(why), "{line}: {said}");
    }

    /// Without versions, and with ends only to the hour.
    fn rows(&self, table: &str) -> BTreeMap<String, (Value, Option<u64>)> {
        let row = |line: &str| {
            let row: Value = serde_json::from_str(line).unwrap();
            let key = format!("{} {}", row["partition"], row["sort"]);
            let end = row["expires_at_ms"].as_u64().map(|ms| (ms + 1_800_000) / 3_600_000);
            (key, (row["columns"].clone(), end))
        };
        self.run(&format!("scan {table} --json")).lines().map(row).collect()
    }

    fn import(&self, table: &str, lines: &str, option: &str) -> String {
        let path = self.cluster.folder().join("rows.jsonl");
        fs::write(&path, lines).unwrap();
        self.run(&format!("import {table} {} {option}", path.display()))
    }

    /// As the command would make it.
    fn step(&self, name: &str, body: &impl Serialize) -> Result<Value, String> {
        let (path, body) = (format!("/v1/restore/table/{name}"), wire::encode(body));
        let answer = eventually(|| {
            let (status, text) =
                self.cluster.admin().post_bytes_to_first(&path, &body, PATIENCE)?;
            anyhow::ensure!(status.as_u16() != 503, "{text}");
            Ok(if status.is_success() { Ok(serde_json::from_str(&text)?) } else { Err(text) })
        });
        answer.unwrap()
    }
}

fn hosts() -> String {
    let row = |number: usize| {
        let notes = "n".repeat(if number == 7 { 900_000 } else { number });
        let columns = json!({ "cores": number % 4, "ip": format!("ip{number}"), "notes": notes });
        json!({ "partition": format!("rack{}", number % 50), "sort": format!("host{number}"), "columns": columns })
    };
    let brief =
        json!({ "partition": "lease", "columns": {}, "expires_at_ms": 3_600_000_000_000_u64 });
    (0..600).map(row).chain([brief]).map(|row| format!("{row}\n")).collect()
}

#[test]
fn a_table_comes_back_with_its_indexes_and_only_missing_rows_are_copied_from_it() {
    let site = Site::start(3);
    for line in ["create hosts", "index hosts cores", "index hosts ip --unique", "feed hosts"] {
        site.run(line);
    }
    site.import("hosts", &hosts(), "--json");
    printed(&site.cluster, &words("shard split s1"));
    site.run("put hosts rack0 late cores:=9 ip=late");
    let (whole, time) = (site.rows("hosts"), wait(&site.cluster));
    for line in
        ["delete hosts rack1 host1", "delete hosts rack1 host101", "put hosts rack1 host51 ip=new"]
    {
        site.run(line);
    }
    wait(&site.cluster);

    let said = site.run(&format!("restore hosts BACKUP --at {time} --to old --shards 3"));
    assert!(said.contains("with 602 rows"), "{said}");
    assert_eq!(site.rows("old"), whole);
    let [mut old, mut new] = ["old", "hosts"].map(|it| {
        serde_json::from_str::<Value>(&site.run(&format!("describe {it} --json"))).unwrap()
    });
    for field in ["table", "id", "shards"] {
        (old[field], new[field]) = Default::default();
    }
    assert_eq!(old, new);
    assert!(site.run("lookup old ip=ip101").contains("host101"));
    assert_eq!(site.run("query old cores :=1").lines().count(), 150);
    site.assert_refuses("put old rack9 twin ip=ip1", "duplicate value");

    let said = site.import("hosts", &site.run("scan old --json"), "--if-absent");
    assert_eq!(said, "read 602 rows, and added 2 that were missing\n");
    let mut mended = whole;
    mended.insert(r#""rack1" "host51""#.into(), (json!({ "ip": "new" }), None));
    assert_eq!(site.rows("hosts"), mended);

    site.run("drop hosts --yes");
    wait(&site.cluster);
    site.run("restore hosts BACKUP --yes");
    assert!(site.run("lookup hosts ip=new").contains("host51"));
    eventually(|| site.cluster.verify()).unwrap();
}

#[test]
fn a_taken_name_a_time_that_is_lacking_and_a_damaged_backup_change_nothing() {
    let site = Site::start(1);
    let before = wait(&site.cluster);
    site.run("create hosts");
    site.run("put hosts rack host owner=ada");
    wait(&site.cluster);
    site.assert_refuses("restore hosts BACKUP", "there is already a table \"hosts\"");
    site.assert_refuses("restore hosts BACKUP --to a --at 2001-01-01T00:00:00Z", "Restorable from");
    site.assert_refuses(
        &format!("restore hosts BACKUP --to a --at {before}"),
        "there was no table",
    );
    site.assert_refuses("restore hsots BACKUP", "no restore point in it has a table \"hsots\"");
    site.assert_refuses("restore hosts BACKUP --to a --yes --shards 9999", "shards or fewer");

    printed(&site.cluster, &words("backup stop"));
    for (path, bytes) in files_in(site.backup.path()) {
        if memchr::memmem::find(&bytes, b"owner").is_some() {
            fs::write(path, &bytes[1..]).unwrap();
        }
    }
    site.assert_refuses("restore hosts BACKUP --to a --yes", "Nothing was restored");
    assert_eq!(site.run("list"), "hosts\n");
}

#[test]
fn a_restore_that_is_cut_short_serves_nobody_and_cannot_touch_its_successor() {
    let site = Site::start(1);
    site.run("create hosts");
    site.run("put hosts rack host owner=ada");
    wait(&site.cluster);
    let vacancy: Vacancy = serde_json::from_value(site.step("check", &"old").unwrap()).unwrap();
    let (name, revision, what) = ("old".into(), vacancy.revision, "a restore that stopped".into());
    let beginning = Beginning { name, revision, shards: 0, operation: 1, what, source: None };
    let id = site.step("begin", &beginning).unwrap();
    assert_eq!(site.step("begin", &beginning), Ok(id.clone()));
    let id = id.as_u64().unwrap() as u32;

    for line in [
        "get old a b",
        "put old a b c=d",
        "scan old",
        "watch old",
        "index old c",
        "index old c --unique",
        "feed old",
        "transact get hosts a b --and get old a b",
    ] {
        site.assert_refuses(line, "is unfinished (a restore that stopped)");
    }
    assert!(site.run("describe old").contains("unfinished"));
    let findings = || format!("{:?}", eventually(|| site.cluster.status()).unwrap().findings);
    assert!(findings().contains("a restore that stopped"));

    site.run("restore hosts BACKUP --to old --yes");
    assert!(!findings().contains("restore"));
    let no_rows: &[SavedRow] = &[];
    assert!(site.step("load", &(id, no_rows)).unwrap_err().contains("dropped meanwhile"));
    assert!(site.step("finish", &("old", id, Settings::default())).is_err());
    let current = serde_json::from_str::<Value>(&site.run("describe old --json")).unwrap()["id"]
        .as_u64()
        .unwrap();
    for id in [id, current as u32] {
        site.step("abandon", &("old", id)).unwrap();
    }
    assert_eq!(site.rows("old"), site.rows("hosts"));
    site.run("drop old --yes");
    assert!(site.step("begin", &beginning).unwrap_err().contains("meanwhile"));
    assert_eq!(site.run("list"), "hosts\n");
}

/// Each transfer is decided in another table, which has a shard that the accounts lack.
#[test]
fn no_transaction_is_torn_in_a_restored_table() {
    let (site, runtime) = (Site::start(1), Runtime::new().unwrap());
    let _entered = runtime.enter();
    site.run("create accounts --shards 2");
    site.run("create journal --shards 3");
    let client = Client::new(site.cluster.file.nodes.iter().map(|node| &node.table)).unwrap();
    let transfers = Vec::from_iter((0..16).map(|writer| {
        let (client, [journal, accounts]) =
            (client.clone(), ["journal", "accounts"].map(|it| table(&site.cluster, it)));
        let count = |column| [Mutation::add("", column, 1)];
        runtime.spawn(async move {
            loop {
                let transfer = Transaction::new()
                    .write(&journal, format!("j{writer}"), count("transfers"))
                    .write(&accounts, format!("a{writer}"), count("debits"))
                    .write(&accounts, format!("b{writer}"), count("credits"));
                if Box::pin(client.transact(transfer)).await.is_err() {
                    tokio::time::sleep(Duration::from_millis(100)).await;
                }
            }
        })
    }));
    eventually(|| site.run("scan journal").lines().nth(15).map(drop).ok_or(anyhow::anyhow!("few")))
        .unwrap();
    let times = [(); 4].map(|()| wait(&site.cluster));
    transfers.iter().for_each(|writer| writer.abort());

    for (round, time) in times.iter().enumerate() {
        let sums = [("journal", "transfers"), ("accounts", "debits"), ("accounts", "credits")];
        for name in ["journal", "accounts"] {
            site.run(&format!("restore {name} BACKUP --at {time} --to {name}{round}"));
        }
        let [transfers, debits, credits] = sums.map(|(name, column)| {
            let copy = table(&site.cluster, &format!("{name}{round}"));
            let rows: Vec<Row> = runtime.block_on(copy.scan_all().try_collect()).unwrap();
            let count = |row: &Row| match row.columns.get(column) {
                Some(&stratum_client::Value::Integer(count)) => count,
                _ => 0,
            };
            rows.iter().map(count).sum::<i64>()
        });
        assert!(
            transfers >= 16 && [debits, credits] == [transfers; 2],
            "{transfers} {debits} {credits}"
        );
    }
}
