//! One row of the input. All that the server would refuse is refused here, where its line is known
//! and the lines before it can still be written.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use stratum_client::{Key, Mutation, Value};
use stratum_table::Columns;
use stratum_table_api::limits::{KEY_BYTES_MAX, ROW_BYTES_MAX};
use stratum_table_api::pb::{self, value::Kind};

/// The largest row fits, even if it is all escapes.
pub const LINE_BYTES_MAX: usize = 8 * ROW_BYTES_MAX;
/// The most that a column's encoding adds to its name and its value.
const COLUMN_OVERHEAD_MAX: usize = 24;

pub struct Line {
    /// Of the line on which it begins.
    pub number: u64,
    pub key: Key,
    pub put: Mutation,
    /// No less than it takes in a write.
    pub bytes: usize,
}

impl Line {
    /// A row's text, before it is parsed.
    pub fn decode(text: &[u8]) -> Result<&str, String> {
        if text.len() >= LINE_BYTES_MAX {
            return Err(format!("it is over {LINE_BYTES_MAX} bytes long"));
        }
        str::from_utf8(text).map_err(|_| "it is not UTF-8; save the file with that encoding".into())
    }

    pub fn new(
        number: u64,
        key: Key,
        columns: Vec<(String, pb::Value)>,
        expires_at_ms: Option<u64>,
    ) -> Result<Self, String> {
        if key.partition.is_empty() {
            return Err("the partition key is empty".into());
        }
        for (which, bytes) in [("partition", key.partition.len()), ("sort", key.sort.len())] {
            if bytes > KEY_BYTES_MAX {
                let why = format!("has {bytes} bytes, and may have {KEY_BYTES_MAX}");
                return Err(format!("the {which} key {why}"));
            }
        }
        if columns.iter().any(|(name, _)| name.is_empty()) {
            return Err("a column's name is empty".into());
        }
        let sizes = columns.iter().map(|(name, it)| COLUMN_OVERHEAD_MAX + name.len() + size(it));
        let bytes: usize = sizes.sum();
        if bytes > ROW_BYTES_MAX {
            check_size(&columns)?;
        }
        let typed = |(name, value)| Some((name, Value::from_message(value)?));
        let mut put = Mutation::put(key.sort.clone(), columns.into_iter().filter_map(typed));
        if let Some(at) = expires_at_ms {
            // A row whose time is up still replaces the one before it.
            put = put.ttl(time_until(at).max(Duration::from_millis(1))).expires_at_ms(at.max(1));
        }
        let bytes = bytes + COLUMN_OVERHEAD_MAX + key.partition.len() + key.sort.len();
        Ok(Self { number, key, put, bytes })
    }
}

fn time_until(at_ms: u64) -> Duration {
    let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
    Duration::from_millis(at_ms).saturating_sub(now)
}

/// What is wrong with a line of JSON.
pub fn explain(error: &serde_json::Error) -> String {
    error.to_string().replace(" at line 1 column ", ", at byte ")
}

/// Exactly as the server does, which takes longer than to estimate it.
fn check_size(columns: &[(String, pb::Value)]) -> Result<(), String> {
    match Columns::encode(columns.iter().cloned().collect()).bytes() {
        ..=ROW_BYTES_MAX => Ok(()),
        bytes => Err(format!("the row has {bytes} bytes, and may have {ROW_BYTES_MAX}")),
    }
}

fn size(value: &pb::Value) -> usize {
    match &value.kind {
        Some(Kind::Text(text)) => text.len(),
        Some(Kind::Blob(blob)) => blob.len(),
        _ => 0,
    }
}
