//! `stratum table import`, and a split of what it loaded.

use std::fs;
use std::io::Write;
use std::process::Stdio;

use serde_json::{Value, json};
use stratum_lab::scratch_cluster::{ScratchCluster, comes_true, eventually};

use crate::{complaint, printed, start, stratum};

pub fn arguments<'a>(words: &[&'a str]) -> Vec<&'a str> {
    [&["table", "--timeout", "120"], words].concat()
}

fn line(index: usize, padding: usize) -> String {
    let columns = json!({ "index": index, "padding": "x".repeat(padding) });
    let (partition, sort) = (format!("p{}", index % 5000), index.to_string());
    format!("{}\n", json!({ "partition": partition, "sort": sort, "columns": columns }))
}

/// Every row, in some order.
pub fn rows(cluster: &ScratchCluster, table: &str) -> Vec<Value> {
    let lines = printed(cluster, &arguments(&["scan", table, "--json"]));
    let mut lines = Vec::from_iter(lines.lines());
    lines.sort();
    lines.into_iter().map(|line| serde_json::from_str(line).unwrap()).collect()
}

#[test]
fn a_malformed_line_is_named_and_the_import_goes_on_from_there_once_it_is_mended() {
    let cluster = start(1, &[]);
    let path = cluster.folder().join("rows.jsonl");
    let import = arguments(&["import", "t", path.to_str().unwrap()]);
    let every_kind = json!({
        "partition": {"hex": "ff"}, "sort": "",
        "columns": {"a": "ada", "b": {"hex": "c0"}, "c": -8, "d": 2.0, "e": {"real": "NaN"}},
    });
    let head = format!("{}\n{}{every_kind}\n", line(1, 0), line(1, 3));
    fs::write(&path, format!("{head}{{\"partition\": \"a\"}}\n{}", line(2, 0))).unwrap();
    assert!(complaint(&cluster, &import).contains("no table"));

    printed(&cluster, &arguments(&["create", "t"]));
    let why = complaint(&cluster, &import);
    assert!(why.contains("line 5: missing field `columns`"), "{why}");
    let before = rows(&cluster, "t");
    assert_eq!(before.len(), 2);
    assert!(before.iter().any(|row| row["columns"] == every_kind["columns"]), "{before:?}");
    assert!(before.iter().any(|row| row["columns"]["padding"] == "xxx"), "{before:?}");

    fs::write(&path, format!("{}{head}", line(9, 0))).unwrap();
    assert!(complaint(&cluster, &import).contains("has changed before line 5"));
    fs::write(&path, format!("{head}{}{}", line(3, 0), line(2, 0).trim_end())).unwrap();
    assert_eq!(printed(&cluster, &import), "imported 5 rows\n");
    let after = rows(&cluster, "t");
    assert!(after.len() == 4 && before.iter().all(|row| after.contains(row)), "{after:?}");
}

#[test]
fn an_import_does_not_resume_unless_the_rows_that_it_would_skip_are_there() {
    let [cluster, other] = [(); 2].map(|()| start(1, &[]));
    let path = cluster.folder().join("rows.jsonl");
    let import = arguments(&["import", "t", path.to_str().unwrap()]);
    // More than one chunk.
    let head = String::from_iter((0..20).map(|index| line(index, 500_000)));
    fs::write(&path, format!("{head}oops\n")).unwrap();
    for cluster in [&cluster, &other] {
        printed(cluster, &arguments(&["create", "t"]));
    }
    assert!(complaint(&cluster, &import).contains("line 21"));

    fs::write(&path, head.replacen("xxx", "yyy", 1) + &line(20, 0)).unwrap();
    assert!(complaint(&cluster, &import).contains("has changed before line 21"));
    fs::write(&path, head + &line(20, 0)).unwrap();
    assert!(complaint(&other, &import).contains("another cluster"));
    for verb in ["drop", "create"] {
        printed(&cluster, &arguments(&[verb, "t"]));
    }
    assert!(complaint(&cluster, &import).contains("an earlier table"));
    assert_eq!(printed(&cluster, &[&import[..], &["--restart"]].concat()), "imported 21 rows\n");
    assert_eq!(rows(&cluster, "t").len(), 21);
}

#[test]
fn if_absent_takes_the_first_of_two_lines_however_far_apart_they_are() {
    let cluster = start(1, &[]);
    let path = cluster.folder().join("rows.jsonl");
    let chunk = String::from_iter((2..20).map(|index| line(index, 500_000)));
    fs::write(&path, [line(0, 0), line(1, 0), line(1, 1), chunk, line(0, 1)].concat()).unwrap();
    printed(&cluster, &arguments(&["create", "t"]));
    printed(&cluster, &arguments(&["import", "t", path.to_str().unwrap(), "--if-absent"]));
    assert_eq!(rows(&cluster, "t").iter().filter(|row| row["columns"]["padding"] == "").count(), 2);
}

#[test]
fn an_import_fails_if_its_table_is_dropped_and_made_again_meanwhile() {
    let cluster = start(1, &[]);
    printed(&cluster, &arguments(&["create", "t"]));
    let mut importer = stratum(&cluster, &arguments(&["import", "t", "-"]));
    let mut importer = importer.stdin(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut input = importer.stdin.take().unwrap();
    (0..20).for_each(|index| input.write_all(line(index, 500_000).as_bytes()).unwrap());
    assert!(comes_true(|| !rows(&cluster, "t").is_empty()));
    for verb in ["drop", "create"] {
        printed(&cluster, &arguments(&[verb, "t"]));
    }
    drop(input);
    let output = importer.wait_with_output().unwrap();
    let why = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && why.contains("dropped during the import"), "{why}");
}

#[test]
fn an_import_that_is_killed_resumes_and_its_rows_keep_their_versions_through_splits() {
    const ROWS: usize = 30_000;
    let cluster = start(3, &[]);
    let [path, bookmark] = ["rows", "rows.t.bookmark"].map(|name| cluster.folder().join(name));
    fs::write(&path, String::from_iter((0..ROWS).map(|index| line(index, 1000)))).unwrap();
    let import = arguments(&["import", "t", path.to_str().unwrap()]);
    let is_refused = || complaint(&cluster, &["shard", "split", "s1"]).contains("holds no table");
    assert!(comes_true(is_refused));
    printed(&cluster, &arguments(&["create", "t", "--shards", "1"]));

    let mut importer = stratum(&cluster, &import).stdout(Stdio::null()).spawn().unwrap();
    let has_begun = || fs::read_to_string(&bookmark).is_ok_and(|it| !it.contains("\"rows\":0"));
    while !has_begun() && importer.try_wait().unwrap().is_none() {
        std::thread::sleep(std::time::Duration::from_millis(1));
    }
    importer.kill().and_then(|()| importer.wait()).unwrap();
    assert_eq!(printed(&cluster, &import), format!("imported {ROWS} rows\n"));

    // A write of the killed import may yet land, so versions are compared once they are still.
    let before = eventually(|| {
        let [first, second] = [(); 2].map(|()| rows(&cluster, "t"));
        anyhow::ensure!(first == second, "rows still change");
        Ok(first)
    });
    let before = before.unwrap();
    assert_eq!(before.len(), ROWS);
    for _ in 0..2 {
        let mut split = stratum(&cluster, &["shard", "split", "s1"]);
        assert!(comes_true(|| split.output().unwrap().status.success()));
    }
    assert!(rows(&cluster, "t") == before);
}

#[test]
fn a_row_that_expires_at_zero_is_imported_for_good() {
    let cluster = start(1, &[]);
    let path = cluster.folder().join("rows.jsonl");
    fs::write(&path, r#"{"partition": "p", "columns": {}, "expires_at_ms": 0}"#).unwrap();
    printed(&cluster, &arguments(&["create", "t"]));
    printed(&cluster, &arguments(&["import", "t", path.to_str().unwrap()]));
    let rows = rows(&cluster, "t");
    assert!(rows.len() == 1 && rows[0]["expires_at_ms"].is_null(), "{rows:?}");
}

#[test]
fn small_rows_are_imported_over_large_ones_that_an_index_has_to_read() {
    let cluster = start(1, &[]);
    let path = cluster.folder().join("rows.jsonl");
    printed(&cluster, &arguments(&["create", "t"]));
    printed(&cluster, &arguments(&["index", "t", "owner"]));
    for columns in [json!({ "v": "x".repeat(8000) }), json!({ "v": 1 })] {
        let row = |n: u32| json!({ "partition": "p", "sort": n.to_string(), "columns": columns });
        fs::write(&path, String::from_iter((0..5000).map(|n| format!("{}\n", row(n))))).unwrap();
        printed(&cluster, &arguments(&["import", "t", path.to_str().unwrap()]));
    }
    let small = rows(&cluster, "t").into_iter().filter(|row| row["columns"]["v"] == 1);
    assert_eq!(small.count(), 5000);
}

#[test]
fn a_row_of_many_columns_is_imported_if_a_table_can_hold_it() {
    let cluster = start(1, &[]);
    let path = cluster.folder().join("rows.jsonl");
    let import = arguments(&["import", "t", path.to_str().unwrap()]);
    let write_row = |count: u32| {
        let columns = Value::from_iter((0..count).map(|n| (format!("c{n}"), n)));
        fs::write(&path, json!({ "partition": "p", "columns": columns }).to_string()).unwrap();
        columns
    };
    printed(&cluster, &arguments(&["create", "t"]));
    let columns = write_row(40_000);
    printed(&cluster, &import);
    assert!(rows(&cluster, "t")[0]["columns"] == columns);
    write_row(80_000);
    assert!(complaint(&cluster, &import).contains("line 1: the row has"));
}
