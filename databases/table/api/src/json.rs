//! Rows as JSON, the same over HTTP, on the command line and in an import.
//!
//! What JSON has no form for is an object: `{"hex": "c0ffee"}`, or `{"real": "NaN"}`.

use bytes::Bytes;
use serde::Deserialize;
use serde_json::{Value as Json, json};

use crate::pb::value::Kind;
use crate::pb::{GlobalIndex, Row, Value};

pub fn row(row: Row) -> Json {
    let key = row.key.unwrap_or_default();
    let columns = row.columns.into_iter().map(|(name, it)| (name, value(it)));
    let mut json = json!({
        "partition": text_or_bytes(&key.partition),
        "sort": text_or_bytes(&key.sort),
        "version": row.version,
    });
    json["columns"] = Json::Object(columns.collect());
    if row.expires_at_ms > 0 {
        json["expires_at_ms"] = row.expires_at_ms.into();
    }
    json
}

pub fn global_index(GlobalIndex { columns, unique, ready, obstacle }: GlobalIndex) -> Json {
    let mut json = json!({ "columns": columns, "unique": unique, "ready": ready });
    if !obstacle.is_empty() {
        json["obstacle"] = obstacle.into();
    }
    json
}

pub fn value(value: Value) -> Json {
    match value.kind {
        Some(Kind::Text(text)) => text.into(),
        Some(Kind::Blob(blob)) => bytes(&blob),
        Some(Kind::Integer(integer)) => integer.into(),
        Some(Kind::Real(real)) if real.is_finite() => real.into(),
        Some(Kind::Real(real)) => json!({ "real": real.to_string() }),
        Some(Kind::Flag(flag)) => flag.into(),
        None => Json::Null,
    }
}

pub fn text_or_bytes(either: &[u8]) -> Json {
    str::from_utf8(either).map_or_else(|_| bytes(either), Into::into)
}

fn bytes(bytes: &[u8]) -> Json {
    json!({ "hex": hex::encode(bytes) })
}

#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
enum Object {
    Hex(String),
    Real(String),
}

/// It takes the text, since a JSON parser would round a number. The error follows a column's name.
pub fn parse_value(json: &str) -> Result<Value, &'static str> {
    const KINDS: &str = r#"must be text, a number, true, false, {"hex": "…"} or {"real": "…"}"#;
    let real = |text: &str| parse_real(text).map(Kind::Real);
    let kind = match json.as_bytes().first() {
        Some(b'"') => Kind::Text(serde_json::from_str(json).map_err(|_| KINDS)?),
        Some(b'{') => match serde_json::from_str(json).map_err(|_| KINDS)? {
            Object::Hex(it) => Kind::Blob(hex::decode(it).or(Err("is not hexadecimal"))?.into()),
            Object::Real(text) => real(&text)?,
        },
        Some(b'-' | b'0'..=b'9') if json.contains(['.', 'e', 'E']) => real(json)?,
        Some(b'-' | b'0'..=b'9') => {
            Kind::Integer(json.parse().or(Err("is too large for an integer, or is not one"))?)
        }
        _ => Kind::Flag(json.parse().map_err(|_| KINDS)?),
    };
    Ok(Value { kind: Some(kind) })
}

/// Rust rounds a number that is too large to infinity. Here that has to be spelt out.
pub fn parse_real(text: &str) -> Result<f64, &'static str> {
    let has_digits = text.contains(|it: char| it.is_ascii_digit());
    let real = text.parse().ok().filter(|real: &f64| real.is_finite() || !has_digits);
    real.ok_or("is too large for a real, or is not one")
}

/// The error follows "the sort key".
pub fn parse_key(json: &str) -> Result<Bytes, &'static str> {
    match parse_value(json).map(|value| value.kind) {
        Ok(Some(Kind::Text(text))) => Ok(text.into()),
        Ok(Some(Kind::Blob(blob))) => Ok(blob),
        _ => Err(r#"must be text, or {"hex": "c0ffee"}"#),
    }
}
