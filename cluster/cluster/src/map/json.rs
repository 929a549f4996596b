//! Records that are kept as JSON, so that an operator can read them. They grow by the rule of
//! [`wire`](stratum_types::wire): a field that this build lacks may be ignored only while it is
//! zero. Otherwise this build would act on half a record, or write it back without that field.

use bytes::Bytes;
use serde::Serialize;
use serde::de::{DeserializeOwned, Error};
use serde_json::Value;
use stratum_types::decoders::{self, Use};

pub(crate) fn to_json(record: &impl Serialize) -> Bytes {
    serde_json::to_vec(record).expect("records have only string keys").into()
}

pub(crate) fn from_json<R: Serialize + DeserializeOwned>(bytes: &[u8]) -> serde_json::Result<R> {
    decoders::note::<R>(Use::StoredAsJson, bytes, |it| read::<R>(it).ok().map(|_| it.len()));
    read(bytes)
}

fn read<R: Serialize + DeserializeOwned>(bytes: &[u8]) -> serde_json::Result<R> {
    let record = serde_json::from_slice(bytes)?;
    if to_json(&record) != bytes
        && let Some(field) = lost(&serde_json::from_slice(bytes)?, &serde_json::to_value(&record)?)
    {
        return Err(Error::custom(format_args!("this build lacks its field `{field}`")));
    }
    Ok(record)
}

/// A field of `stored` that says something, and is not in `kept`.
fn lost<'a>(stored: &'a Value, kept: &Value) -> Option<&'a str> {
    match stored {
        Value::Object(fields) => fields.iter().find_map(|(name, value)| match kept.get(name) {
            Some(kept) => lost(value, kept),
            None => (!is_zero(value)).then_some(name.as_str()),
        }),
        Value::Array(items) => items.iter().enumerate().find_map(|(at, it)| lost(it, &kept[at])),
        _ => None,
    }
}

fn is_zero(value: &Value) -> bool {
    match value {
        Value::Null => true,
        Value::Bool(flag) => !flag,
        Value::Number(number) => number.as_f64() == Some(0.0),
        Value::String(text) => text.is_empty(),
        Value::Array(items) => items.is_empty(),
        Value::Object(fields) => fields.is_empty(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::NodeRecord;

    #[test]
    fn a_field_of_a_newer_build_is_ignored_only_while_it_is_zero() {
        let read = |more: &str| {
            let record = format!(r#"{{"peer_address":"a:1","frontends":{{}}{more}}}"#);
            from_json::<NodeRecord>(record.as_bytes()).map_err(|why| why.to_string())
        };
        assert_eq!(read(r#","weight":0,"tags":[],"owner":null"#).unwrap(), read("").unwrap());
        assert!(read(r#","weight":2"#).unwrap_err().contains("`weight`"));
        let nested = r#","location":{"zone":"z","rack":"","row":"7"}"#;
        assert!(read(nested).unwrap_err().contains("`row`"));
    }
}
