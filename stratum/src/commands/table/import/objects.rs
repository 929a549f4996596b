//! A line or an array's item that is a JSON object, whose members are a row's key and columns.

use std::fmt;

use serde::Deserializer;
use serde::de::{MapAccess, Visitor};
use serde_json::value::RawValue;

use super::layout::{Field, Layout, Type, check_distinct};
use super::line::{Line, explain};

/// `None` if it has only an array's brackets.
pub fn parse(layout: &Layout, text: &str, number: u64) -> Result<Option<Line>, String> {
    let text = text.strip_prefix('[').unwrap_or(text);
    let text = text.strip_suffix([',', ']']).unwrap_or(text);
    if text.trim_ascii().is_empty() {
        return Ok(None);
    }
    let mut json = serde_json::Deserializer::from_str(text);
    let members = json.deserialize_map(Members).and_then(|members| json.end().map(|()| members));
    let members = members.map_err(|error| {
        let advice = if number == 1 { ", or give --format csv" } else { "" };
        format!("{}; each row must be one JSON object{advice}", explain(&error))
    })?;
    check_distinct(members.iter().map(|(name, _)| name))?;
    let present = members.into_iter().filter(|(_, json)| json.get() != "null");
    let fields = present.map(|(name, json)| field(name, json.get())).collect::<Result<_, _>>()?;
    layout.line(number, fields).map(Some)
}

/// An array or an object is kept as its text.
fn field(name: String, json: &str) -> Result<Field, String> {
    let written_as = match json.as_bytes()[0] {
        b'"' => {
            let text = serde_json::from_str(json).map_err(|why| format!("column {name:?}: {why}"));
            return Ok(Field { name, text: text?, written_as: Type::Text });
        }
        b'[' | b'{' => Type::Text,
        b't' | b'f' => Type::Flag,
        _ if json.contains(['.', 'e', 'E']) => Type::Real,
        _ => Type::Integer,
    };
    Ok(Field { name, text: json.into(), written_as })
}

/// Collects an object's members. A map would hide one whose name comes again.
struct Members;

impl<'a> Visitor<'a> for Members {
    type Value = Vec<(String, &'a RawValue)>;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<A: MapAccess<'a>>(self, mut object: A) -> Result<Self::Value, A::Error> {
        std::iter::from_fn(|| object.next_entry().transpose()).collect()
    }
}
