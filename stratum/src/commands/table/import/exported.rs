//! A line as `stratum table scan --json` prints it.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::Deserialize;
use serde_json::value::RawValue;
use stratum_client::Key;
use stratum_table_api::json::{parse_key, parse_value};

use super::line::{Line, explain};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Exported<'a> {
    #[serde(borrow)]
    partition: &'a RawValue,
    #[serde(default)]
    sort: Option<&'a RawValue>,
    columns: BTreeMap<String, &'a RawValue>,
    /// Zero is never, as in `table.proto`.
    expires_at_ms: Option<u64>,
    /// An export has it. The table gives the row a new one.
    #[serde(rename = "version")]
    _version: Option<u64>,
}

pub fn parse(text: &str, number: u64) -> Result<Line, String> {
    let row: Exported = serde_json::from_str(text).map_err(|error| match number {
        1 => format!("{}; for CSV or plain JSON lines, give --partition", explain(&error)),
        _ => explain(&error),
    })?;
    let partition = key("partition", row.partition)?;
    let sort = row.sort.map_or(Ok(Bytes::new()), |sort| key("sort", sort))?;
    let column = |(name, json): (String, &RawValue)| match parse_value(json.get()) {
        Ok(value) => Ok((name, value)),
        Err(why) => Err(format!("column {name:?} {why}")),
    };
    let columns = row.columns.into_iter().map(column).collect::<Result<_, _>>()?;
    Line::new(number, Key { partition, sort }, columns, row.expires_at_ms.filter(|&at| at > 0))
}

fn key(which: &str, json: &RawValue) -> Result<Bytes, String> {
    parse_key(json.get()).map_err(|why| format!("the {which} key {why}"))
}

#[cfg(test)]
mod tests {
    use stratum_table_api::limits::KEY_BYTES_MAX;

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
            let why = parse(line, 1).err().unwrap_or_default();
            assert!(why.contains(reason), "{line}: {why}");
        }
    }
}
