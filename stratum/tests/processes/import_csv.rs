//! `stratum table import` of CSV and plain JSON lines, as SQL databases and spreadsheets export them.

use std::fs;

use serde_json::{Value, json};
use stratum_lab::scratch_cluster::ScratchCluster;

use crate::import::{arguments, rows};
use crate::{complaint, printed, start};

const KEYS: &str = "--partition rack --sort id";

/// Writes the file, and runs its import into a table of the same name.
fn import(
    run: fn(&ScratchCluster, &[&str]) -> String,
    cluster: &ScratchCluster,
    (name, text): (&str, impl AsRef<[u8]>),
    options: &str,
) -> String {
    let path = cluster.folder().join(name);
    fs::write(&path, text).unwrap();
    printed(cluster, &arguments(&["create", name]));
    let words = ["import", name, path.to_str().unwrap()].into_iter();
    run(cluster, &arguments(&Vec::from_iter(words.chain(options.split_whitespace()))))
}

/// The keys and columns of a table's rows.
fn contents(cluster: &ScratchCluster, table: &str) -> Value {
    let mut rows = rows(cluster, table);
    rows.sort_by_key(|row| row["sort"].to_string());
    rows.iter().map(|row| json!([row["partition"], row["sort"], row["columns"]])).collect()
}

#[test]
fn every_export_of_one_table_gives_the_same_rows() {
    let cluster = start(1, &[]);
    let expected = json!([
        ["r7", "1", {"note": "a \"b\",\nc é", "zip": "007", "load": 2.0, "up": true, "key": {"hex": "c0"}}],
        ["r7", "2", {"up": false}],
    ]);
    let header = "rack,id,note,zip,load,up,key";
    let psql = format!("{header}\nr7,1,\"a \"\"b\"\",\nc é\",007,2,t,\\xc0\nr7,2,,,,f,\n");
    let nulls = psql.replace(",,,,f,", r",\N,\N,\N,f,\N");
    let spreadsheet = format!(
        "\u{feff}{};\r\nr7;1;\"a \"\"b\"\",\nc é\";007;2;TRUE;C0;\r\n;;;;;;;\r\nr7;2;;;;FALSE;;",
        header.replace(',', ";")
    );
    let first =
        r#"{"rack":"r7","id":1,"note":"a \"b\",\nc é","zip":"007","load":2,"up":1,"key":"C0"}"#;
    let second = r#"{"rack":"r7","id":2,"note":null,"up":false}"#;
    for (name, text, options) in [
        ("psql.csv", psql.clone(), ""),
        ("unnamed", psql, "--format csv"),
        ("nulls.csv", nulls, r"--null \N"),
        ("spreadsheet.CSV", spreadsheet, "--delimiter ;"),
        ("psql.jsonl", format!("{first}\n{second}\n"), ""),
        ("sqlite.json", format!("[{first},\n{second}]\n"), ""),
    ] {
        let options = format!("{KEYS} --type load=real,up=flag --type key=blob {options}");
        assert_eq!(import(printed, &cluster, (name, text), &options), "imported 2 rows\n");
        assert_eq!(contents(&cluster, name), expected, "{name}");
    }

    let typed = r#"{"id": 1, "a": -8, "b": 0.5, "c": true, "d": "8", "e": {"f": [1]}}"#;
    import(printed, &cluster, ("typed", typed), "--partition id");
    let columns = json!({"a": -8, "b": 0.5, "c": true, "d": "8", "e": "{\"f\": [1]}"});
    assert_eq!(contents(&cluster, "typed"), json!([["1", "", columns]]));
}

#[test]
fn bad_input_is_refused_with_its_line_and_the_cause() {
    let cluster = start(1, &[]);
    let cases: [(&str, &[u8], &str); 15] = [
        ("csv", b"rack, id, n\n", "a space follows the delimiter"),
        ("csv", b"rack;id;n\n", "try --delimiter ';'"),
        ("csv", b"\nHosts\nrack,id,n\n", "line 2, the header: there is no column \"rack\""),
        ("csv", b"rack,id,n,n\n", "two columns are named \"n\""),
        ("csv", b"rack,id,n\r\n\"a\r\nb\",1,1\r\n\r\nc,2\r\n", "line 5: it has 2 fields"),
        ("csv", b"rack,id,n\ra,1,1\ra,2,1.200\r", "line 3: column \"n\" has \"1.200\""),
        ("csv", b"rack,id,n,t\na,1,1,\"x\na,2,2,y\n", "line 2: a quoted field is not closed"),
        ("csv", b"rack,id,n,t\na,1,1,\"x\na,2,2,\"y\"\n", "line 2: a quoted field is not closed"),
        ("csv", b"rack,id,n\ncaf\xe9,1,1\n", "line 2: it is not UTF-8"),
        ("csv", b"rack,id,n\n,1,1\n", "line 2: column \"rack\", the partition key, has no value"),
        ("csv", b"rack,id,n,\na,1,1,x\n", "line 2: field 4 has a value, and no name"),
        ("csv", b"rack,id,n\na,1,1\na,1,2\n", "line 3: it has the same key as line 2"),
        ("json", br#"{"rack":"a","id":1,"id":2}"#, "line 1: two columns are named \"id\""),
        ("json", br#"{"rack":"a","id":1,"m":9223372036854775808}"#, "not a 64-bit integer"),
        ("json", b"rack,id,n\n", "give --format csv"),
    ];
    for (format, text, cause) in cases {
        let options = format!("{KEYS} --type n=integer --restart --format {format}");
        let why = import(complaint, &cluster, ("bad", text), &options);
        assert!(why.contains(cause), "{cause:?} is not in {why:?}");
    }

    let repeats = ("repeats.csv", "id,n\na,1\na,2\n");
    import(complaint, &cluster, repeats, "--partition id");
    assert_eq!(contents(&cluster, repeats.0), json!([]));
    import(printed, &cluster, repeats, "--partition id --last-wins");
    assert_eq!(contents(&cluster, repeats.0), json!([["a", "", {"n": "2"}]]));
}

#[test]
fn records_that_span_lines_and_chunks_are_kept_whole_and_resumed_with_the_same_options() {
    let cluster = start(1, &[]);
    let note = format!("{}\r\n", "x,\"".repeat(33)).repeat(1000);
    let record = |id| format!("r,{id},\"{}\"\r\n", note.replace('"', "\"\""));
    let good = format!("rack,id,note\r\n{}", String::from_iter((0..100).map(record)));
    let why = import(complaint, &cluster, ("long.csv", format!("{good}r,100\r\n")), KEYS);
    assert!(why.contains("line 100102: it has 2 fields"), "{why}");

    let mended = ("long.csv", good + &record(100));
    let why = import(complaint, &cluster, mended.clone(), "--partition id");
    assert!(why.contains("read with other options"), "{why}");
    assert_eq!(import(printed, &cluster, mended, KEYS), "imported 101 rows\n");
    let rows = rows(&cluster, "long.csv");
    assert!(rows.len() == 101 && rows.iter().all(|row| row["columns"]["note"] == note));
}

#[test]
fn tabs_are_read_with_the_escapes_that_are_named_and_stop_where_those_are_unknown() {
    let cluster = start(1, &[]);
    let expected = json!([
        ["r", "1", {"note": "\"spare"}],
        ["r", "2", {"note": "C:\\new\r"}],
        ["r", "3", {"note": "19\""}],
        ["r", "4", {}],
    ]);
    for (name, [first, second, third, null], options) in [
        ("psql.tsv", ["\"spare", r"C:\\new\r", "19\"", r"\N"], "backslashes"),
        ("mysql.tsv", ["\"spare", "C:\\\\new\r", "19\"", "NULL"], "backslashes --null NULL"),
        ("sqlite.tsv", ["\"spare", "C:\\new\r", "19\"", ""], "none"),
        ("sheet.tsv", ["\"\"\"spare\"", "\"C:\\new\r\"", "\"19\"\"\"", ""], "quotes"),
    ] {
        let text =
            format!("rack\tid\tnote\nr\t1\t{first}\nr\t2\t{second}\nr\t3\t{third}\nr\t4\t{null}\n");
        for (text, line) in [(text.clone(), "line 2"), (text.replace(first, "plain"), "line 3")] {
            let why = import(complaint, &cluster, (name, text), &format!("{KEYS} --restart"));
            assert!(why.contains(line) && why.contains("--escapes"), "{name}: {why}");
        }
        import(printed, &cluster, (name, text), &format!("{KEYS} --restart --escapes {options}"));
        assert_eq!(contents(&cluster, name), expected, "{name}");
    }
}

#[test]
fn an_export_that_is_cut_where_its_format_shows_that_is_refused() {
    let cluster = start(1, &[]);
    let array = "[{\"id\":1},\n{\"id\":2}]";
    for end in 1..array.len() {
        let why = import(complaint, &cluster, ("cut", &array[..end]), "--partition id --restart");
        assert!(why.contains("cut short") || why.contains("EOF"), "{end}: {why}");
    }
    let options = "--partition id --escapes backslashes";
    let why = import(complaint, &cluster, ("cut.tsv", "id\tn\na\t12"), options);
    assert!(why.contains("line 2: the line has no end"), "{why}");
}
