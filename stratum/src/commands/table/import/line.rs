//! One line of the input. All that the server would refuse is refused here, where its number is
//! known and the lines before it can still be written.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use bytes::Bytes;
use serde::Deserialize;
use serde_json::value::RawValue;
use stratum_client::{Key, Mutation, Value};
use stratum_table::Columns;
use stratum_table_api::json::{parse_key, parse_value};
use stratum_table_api::limits::{KEY_BYTES_MAX, ROW_BYTES_MAX};

/// The most that a column's encoding adds to its name and its value.
const COLUMN_OVERHEAD_MAX: usize = 24;

type Json = Box<RawValue>;

pub struct Line {
    pub number: u64,
    pub key: Key,
    pub put: Mutation,
    pub expires: bool,
    /// No less than it takes in a write.
    pub bytes: usize,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Written {
    partition: Json,
    #[serde(default)]
    sort: Option<Json>,
    columns: BTreeMap<String, Json>,
    /// Zero is never, as in `table.proto`.
    expires_at_ms: Option<u64>,
    /// An export has it. The table gives the row a new one.
    #[serde(rename = "version")]
    _version: Option<u64>,
}

/// `None` for a blank line.
pub fn parse(text: &[u8], number: u64) -> Result<Option<Line>, String> {
    if text.trim_ascii().is_empty() {
        return Ok(None);
    }
    let row: Written = serde_json::from_slice(text.trim_ascii_end())
        .map_err(|why| why.to_string().replace(" at line 1 column ", ", at byte "))?;
    let partition = key("partition", &row.partition)?;
    let sort = row.sort.map_or(Ok(Bytes::new()), |sort| key("sort", &sort))?;
    if partition.is_empty() {
        return Err("the partition key is empty".into());
    }
    let (mut columns, mut bytes) = (Vec::with_capacity(row.columns.len()), 0);
    for (name, json) in &row.columns {
        let value = value(json).map_err(|why| format!("column {name:?} {why}"))?;
        if name.is_empty() {
            return Err("a column's name is empty".into());
        }
        bytes += COLUMN_OVERHEAD_MAX + name.len() + size(&value);
        columns.push((name.clone(), value));
    }
    if bytes > ROW_BYTES_MAX {
        check_size(row.columns)?;
    }
    let ttl = row.expires_at_ms.filter(|&at| at > 0).map(time_left);
    let put = Mutation::put(sort.clone(), columns).ttl(ttl);
    let bytes = bytes + COLUMN_OVERHEAD_MAX + partition.len() + sort.len();
    let expires = ttl.is_some();
    Ok(Some(Line { number, key: Key { partition, sort }, put, expires, bytes }))
}

/// Exactly as the server does, which takes longer than to estimate it.
fn check_size(columns: BTreeMap<String, Json>) -> Result<(), String> {
    let parsed = columns.into_iter().map(|(name, json)| Ok((name, parse_value(json.get())?)));
    match Columns::encode(parsed.collect::<Result<_, &str>>()?).bytes() {
        ..=ROW_BYTES_MAX => Ok(()),
        bytes => Err(format!("the row has {bytes} bytes, and may have {ROW_BYTES_MAX}")),
    }
}

fn key(which: &str, json: &RawValue) -> Result<Bytes, String> {
    let key = parse_key(json.get()).map_err(|why| format!("the {which} key {why}"))?;
    match key.len() {
        ..=KEY_BYTES_MAX => Ok(key),
        bytes => Err(format!("the {which} key has {bytes} bytes, and may have {KEY_BYTES_MAX}")),
    }
}

fn value(json: &RawValue) -> Result<Value, &'static str> {
    Value::from_message(parse_value(json.get())?).ok_or("has no value")
}

fn size(value: &Value) -> usize {
    match value {
        Value::Text(text) => text.len(),
        Value::Blob(blob) => blob.len(),
        _ => 0,
    }
}

/// A row whose time is up still replaces the one before it.
fn time_left(expires_at_ms: u64) -> Duration {
    let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
    Duration::from_millis(expires_at_ms).saturating_sub(now).max(Duration::from_millis(1))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bad_line_is_refused_with_the_reason() {
        let long = "k".repeat(KEY_BYTES_MAX + 1);
        let lines = [
            (r#"{"partition": "a", "columns": {"#, "EOF while parsing an object, at byte 31"),
            (r#"{"partition": "a"}"#, "missing field `columns`"),
            (r#"{"partition": "a", "srot": "", "columns": {}}"#, "unknown field `srot`"),
            (r#"{"partition": "", "columns": {}}"#, "partition key is empty"),
            (r#"{"partition": 7, "columns": {}}"#, "partition key must be text"),
            (&format!(r#"{{"partition": "a", "sort": "{long}", "columns": {{}}}}"#), "2049 bytes"),
            (r#"{"partition": "a", "columns": {"c": null}}"#, r#"column "c" must be"#),
            (r#"{"partition": "a", "columns": {"c": {"hex": "f"}}}"#, "not hexadecimal"),
            (r#"{"partition": "a", "columns": {"c": 9223372036854775808}}"#, "too large"),
        ];
        for (line, reason) in lines {
            let why = parse(line.as_bytes(), 1).err().unwrap_or_default();
            assert!(why.contains(reason), "{line}: {why}");
        }
    }
}
