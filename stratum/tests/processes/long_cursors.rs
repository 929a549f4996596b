//! A watch over HTTP resumes in the middle of its first copy, though keys are long.

use std::collections::BTreeSet;

use serde_json::{Value, json};

use crate::json::Curl;
use crate::start;

const ROWS: usize = 96;

fn numbers(lines: &[Value]) -> impl Iterator<Item = u64> {
    lines.iter().filter_map(|line| line["row"]["columns"]["n"].as_u64())
}

#[test]
fn the_longest_cursor_of_a_first_copy_is_taken_in_a_url_and_in_a_body() {
    let cluster = start(1, &[]);
    let curl = Curl::new(&cluster, "root");
    curl.ok("PUT tables/t?shards=12");
    curl.ok("PUT tables/t/feed?retention_ms=3600000");
    for n in 0..ROWS {
        curl.ok(&format!(r#"PUT tables/t/rows/{n:p>2048}/{:s>2048} {{"n": {n}}}"#, ""));
    }
    let lines = curl.lines("GET tables/t/watch?with_rows&once&limit=1");
    let cursors =
        lines.iter().enumerate().filter_map(|(at, it)| Some((at, it["cursor"].as_str()?)));
    let (at, cursor) = cursors.max_by_key(|(_, cursor)| cursor.len()).unwrap();
    assert!(cursor.len() < 32 << 10, "it has {} characters", cursor.len());
    for request in [
        format!("GET tables/t/watch?once&cursor={cursor}"),
        format!("POST tables/t/watch?once {}", json!({ "cursor": cursor })),
    ] {
        let all = Vec::from_iter(numbers(&lines[..at]).chain(numbers(&curl.lines(&request))));
        assert_eq!((all.len(), BTreeSet::from_iter(&all).len()), (ROWS, ROWS));
    }
}
