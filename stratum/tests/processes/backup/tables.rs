//! Tables, and their indexes, times to live and feeds, across a restore.

use std::time::SystemTime;

use humantime_serde::re::humantime::format_rfc3339_millis;
use serde_json::json;
use stratum_lab::scratch_cluster::comes_true;
use tempfile::TempDir;

use super::points::await_points;
use super::{launch, wait, words};
use crate::json::Curl;
use crate::printed;

fn put(curl: &Curl, n: u32, options: &str) {
    curl.ok(&format!(r#"PUT tables/t/rows/{n}/{n}?{options} {{"a": {n}, "b": -{n}}}"#));
}

#[test]
fn indexes_expiry_and_the_feed_come_back_and_an_old_cursor_is_refused() {
    let (scratch, cluster) = (TempDir::new().unwrap(), launch("up --shards 2", 1));
    let (place, curl) = (scratch.path().display(), Curl::new(&cluster, "root"));
    for path in ["t", "t/indexes/a", "t/feed?retention_ms=3600000"] {
        curl.ok(&format!("PUT tables/{path}"));
    }
    // These are restored from rows, and what follows from the log.
    put(&curl, 1, "ttl_ms=3600000");
    put(&curl, 2, "");
    printed(&cluster, &words(&format!("backup start {place} --ship-every 200ms")));
    wait(&cluster);
    curl.ok("PUT tables/t/indexes/b");
    put(&curl, 3, "");
    curl.ok("DELETE tables/t/rows/2/2");
    let lasting = curl.ok("GET tables/t/rows/1/1");
    // Unless the machine is very slow, this is left for the restored cluster to delete.
    put(&curl, 4, "ttl_ms=5000");
    let time = wait(&cluster);
    put(&curl, 5, "");
    let cursor = curl.token("GET tables/t/watch?once&partition=5", "cursor");
    drop(cluster);

    let restored = launch(&format!("restore {place} --at {time}"), 3);
    let curl = Curl::new(&restored, "root");
    assert_eq!(curl.ok("GET tables/t/rows/1/1"), lasting);
    assert!(comes_true(|| curl.send("GET tables/t/rows/4/4").0 == 404));
    let fresh = curl.token("GET tables/t/watch?once&partition=5", "cursor");
    // Enough to take the shard past the old cursor's version.
    (0..10).for_each(|_| put(&curl, 5, ""));
    let watch = |cursor| format!("GET tables/t/watch?once&partition=5&cursor={cursor}");
    let changes = curl.lines(&watch(&fresh)).into_iter().filter(|it| it["change"] == "written");
    assert!(changes.count() >= 10);
    assert_eq!(curl.sorts("tables/t/indexes/a/rows?limit=2"), ["1", "3", "5"]);
    assert_eq!(curl.sorts("tables/t/indexes/b/rows?limit=2"), ["5", "3", "1"]);
    curl.ok("DELETE tables/t/indexes/a");
    assert_eq!(curl.ok("GET tables/t")["indexes"], json!([{"column": "b", "ready": true}]));
    restored.verify().unwrap();
    curl.fails(&watch(&cursor), 410, "cursor_too_old");
}

/// No log is shipped and no point is stored until all of this is over, but for those of the drops.
#[test]
fn tables_come_back_as_they_were_between_two_rounds_of_shipping() {
    let (scratch, cluster) = (TempDir::new().unwrap(), launch("up --shards 2", 1));
    let (place, curl) = (scratch.path().display(), Curl::new(&cluster, "root"));
    let ship_every =
        |time| printed(&cluster, &words(&format!("backup start {place} --ship-every {time}")));
    let send = |requests: &[&str]| requests.iter().for_each(|request| _ = curl.ok(request));
    let moment = || {
        await_points(&cluster);
        format_rfc3339_millis(SystemTime::now())
    };
    send(&["PUT tables/old", "PUT tables/old/indexes/a", "PUT tables/old/feed?retention_ms=60000"]);
    ship_every("200ms");
    wait(&cluster);
    ship_every("1m");

    send(&["PUT tables/t", "PUT tables/empty", "PUT tables/t/indexes/a"]);
    put(&curl, 1, "");
    let first = moment();
    send(&[
        "DELETE tables/t",
        "DELETE tables/empty",
        "DELETE tables/old/indexes/a",
        "PUT tables/t",
    ]);
    put(&curl, 2, "");
    let second = moment();
    send(&["PUT tables/t/indexes/b", "PUT tables/t/feed?retention_ms=60000", "PUT tables/later"]);
    send(&["PUT tables/old/indexes/a"]);
    ship_every("200ms");
    wait(&cluster);
    drop(cluster);

    let index = json!([{"column": "a", "ready": true}]);
    for (time, tables, row, indexes) in
        [(first, "empty\nold\nt\n", "1", index), (second, "old\nt\n", "2", json!([]))]
    {
        let restored = launch(&format!("restore {place} --at {time} --yes"), 1);
        let curl = Curl::new(&restored, "root");
        assert_eq!(printed(&restored, &words("table list")), tables);
        assert_eq!(curl.sorts("tables/t/rows?limit=9"), [row]);
        for table in ["GET tables/t", "GET tables/old"] {
            assert!(comes_true(|| curl.ok(table)["indexes"] == indexes), "{}", curl.ok(table));
        }
        assert_eq!(curl.ok("GET tables/t")["feed_retention_ms"], 0);
        curl.ok("GET tables/old/watch?once");
    }
}

#[test]
fn a_table_that_was_made_on_a_child_shard_comes_back() {
    let (scratch, cluster) = (TempDir::new().unwrap(), launch("up", 1));
    let (place, curl) = (scratch.path().display(), Curl::new(&cluster, "root"));
    curl.ok("PUT tables/old");
    printed(&cluster, &words("shard split s1"));
    printed(&cluster, &words(&format!("backup start {place} --ship-every 200ms")));
    wait(&cluster);
    curl.ok("PUT tables/t?shards=2");
    assert_eq!(cluster.status().unwrap().shards.len(), 2);
    (10..30).for_each(|n| put(&curl, n, ""));
    let time = wait(&cluster);
    drop(cluster);

    let restored = launch(&format!("restore {place} --at {time}"), 1);
    let curl = Curl::new(&restored, "root");
    (30..50).for_each(|n| put(&curl, n, ""));
    assert_eq!(curl.sorts("tables/t/rows?limit=9").len(), 40);
}
