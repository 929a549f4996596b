//! How rows are written on a command line, and how they are printed.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use stratum_client::{Condition, Row, Value};
use stratum_table_api::pb::condition::Test;

pub fn parse_column(text: &str) -> Result<(String, Value), String> {
    let Some(split) = text.find(['=', '@']) else {
        return Err("write a column as NAME=TEXT, NAME:=NUMBER or NAME@FILE".into());
    };
    let (name, rest) = (&text[..split], &text[split + 1..]);
    let (name, value) = match name.strip_suffix(':') {
        _ if text[split..].starts_with('@') => {
            let blob =
                std::fs::read(rest).map_err(|error| format!("cannot read {rest}: {error}"))?;
            (name, blob.into())
        }
        Some(name) => {
            let advice = || format!("after := put a number, true, false or 0x…; text is {name}=…");
            (name, parse_literal(rest).ok_or_else(advice)?)
        }
        None => (name, rest.into()),
    };
    Ok((name.into(), value))
}

/// `=TEXT` or `:=8`, as a column is written after its name. Anything else is text.
pub fn parse_value(text: &str) -> Result<Value, String> {
    match text.starts_with('=') || text.starts_with(":=") {
        true => parse_column(text).map(|(_, value)| value),
        false => Ok(text.into()),
    }
}

/// `left >= 1`, `owner = ada`, `zip != "01234"` or `note absent`.
pub fn parse_condition(text: &str) -> Result<Condition, String> {
    let (column, test, value) = split_condition(text)?;
    Ok(Condition::new(column, test, value))
}

fn split_condition(text: &str) -> Result<(&str, Test, Option<Value>), String> {
    let advice =
        || "write a condition as 'left >= 1', 'owner = ada' or 'note absent', in quotes".into();
    let sign_start = text.find(['=', '!', '<', '>']).or_else(|| text.trim_end().rfind(' '));
    let (column, rest) = text.split_at(sign_start.ok_or_else(advice)?);
    let after = |(sign, test)| Some((test, rest.trim().strip_prefix(sign)?.trim_start()));
    let (test, value) = Test::SIGNS.into_iter().find_map(after).ok_or_else(advice)?;
    let value = match (test, value.chars().next()) {
        (Test::Absent | Test::Present, None) => None,
        (Test::Absent | Test::Present, _) | (_, None | Some('=' | '!' | '<' | '>')) => {
            return Err(advice());
        }
        (_, Some('"')) => Some(Value::Text(serde_json::from_str(value).map_err(|_| advice())?)),
        _ => Some(parse_literal(value).unwrap_or_else(|| value.into())),
    };
    // `cores:=8` is how `put` takes a number.
    Ok((column.strip_suffix(':').unwrap_or(column).trim(), test, value))
}

pub fn parse_duration(text: &str) -> Result<Duration, String> {
    let units = [("ms", 1), ("s", 1000), ("m", 60_000), ("h", 3_600_000), ("d", 86_400_000)];
    let in_unit =
        |(unit, ms): (&str, u64)| text.strip_suffix(unit)?.parse::<u64>().ok()?.checked_mul(ms);
    let ms = units.into_iter().find_map(in_unit).filter(|&ms| ms > 0);
    ms.map(Duration::from_millis).ok_or_else(|| "write a time as 500ms, 30s, 5m, 2h or 7d".into())
}

fn parse_literal(text: &str) -> Option<Value> {
    if let Some(digits) = text.strip_prefix("0x") {
        hex::decode(digits).ok().map(Value::from)
    } else if text.trim_start_matches(['-', '+']).bytes().all(|byte| byte.is_ascii_digit()) {
        // An integer that is too large is refused, and not rounded to a real.
        text.parse().ok().map(Value::Integer)
    } else {
        text.parse()
            .ok()
            .map(Value::Flag)
            .or_else(|| stratum_table_api::json::parse_real(text).ok().map(Value::Real))
    }
}

/// One line: the key, the version, and the columns as `put` takes them.
pub fn row_as_text(row: &Row) -> String {
    let columns = row.columns.iter().map(|(name, value)| {
        let name = word(name);
        match value {
            Value::Text(text) => format!(" {name}={}", word(text)),
            Value::Blob(blob) => format!(" {name}:=0x{}", hex::encode(blob)),
            Value::Integer(integer) => format!(" {name}:={integer}"),
            Value::Real(real) => format!(" {name}:={real:?}"),
            Value::Flag(flag) => format!(" {name}:={flag}"),
        }
    });
    let key = |key| str::from_utf8(key).map_or_else(|_| format!("0x{}", hex::encode(key)), word);
    let (partition, sort) = (key(&row.key.partition), key(&row.key.sort));
    let left = row.expires_at.map(|at| at.duration_since(SystemTime::now()).unwrap_or_default());
    let expiry = left.map_or(String::new(), |left| format!(", expires in {} s", left.as_secs()));
    // An add in a transaction has none yet.
    let version =
        Some(row.version).filter(|&it| it > 0).map(|it| format!(" (version {it}{expiry})"));
    format!("{partition} {sort}{}{}", version.unwrap_or_default(), String::from_iter(columns))
}

pub fn milliseconds(time: SystemTime) -> u64 {
    time.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}

/// Quoted if it would not read as one word. That also keeps control codes from the terminal.
fn word(text: &str) -> String {
    let is_plain = |letter: char| letter.is_alphanumeric() || "-_./:@+,".contains(letter);
    if !text.is_empty() && text.chars().all(is_plain) { text.into() } else { format!("{text:?}") }
}

pub fn row_as_json(row: &Row) -> serde_json::Value {
    stratum_table_api::json::row(row.clone().into())
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn columns_are_printed_as_they_are_written() {
        let written = "a=ada@example.org b:=0xc0ffee c:=-8 d:=2.0 e:=true f=8 g:=NaN";
        let columns = written.split(' ').map(|column| parse_column(column).unwrap()).collect();
        let row = Row { key: ("two words", &[0xff]).into(), columns, version: 3, expires_at: None };
        assert_eq!(row_as_text(&row), format!("\"two words\" 0xff (version 3) {written}"));
        let columns = json!({
            "a": "ada@example.org", "b": {"hex": "c0ffee"}, "c": -8, "d": 2.0, "e": true, "f": "8",
            "g": {"real": "NaN"},
        });
        let sort = json!({"hex": "ff"});
        let expected =
            json!({"partition": "two words", "sort": sort, "version": 3, "columns": columns});
        assert_eq!(row_as_json(&row), expected);
    }

    #[test]
    fn conditions_are_read_as_people_write_them() {
        for (text, column, test, value) in [
            ("left>=1", "left", Test::AtLeast, Some(1.into())),
            (" left < -0.5 ", "left", Test::Less, Some((-0.5).into())),
            ("cores:=8", "cores", Test::Equal, Some(8.into())),
            ("owner == ada l", "owner", Test::Equal, Some("ada l".into())),
            (r#"zip != "01234""#, "zip", Test::NotEqual, Some("01234".into())),
            ("state = absent", "state", Test::Equal, Some("absent".into())),
            ("my note absent", "my note", Test::Absent, None),
        ] {
            assert_eq!(split_condition(text), Ok((column, test, value)));
        }
        for text in
            ["left", "left >", "left => 1", "left <> 1", "left ! 1", "a absently", "a = \"b"]
        {
            assert!(split_condition(text).is_err(), "{text}");
        }
    }

    #[test]
    fn a_column_that_could_be_misread_is_refused() {
        for column in
            ["plain", "a:=", "a:=ada", "a:=9223372036854775808", "a:=1e999", "a:=0xf", "a@/no/file"]
        {
            assert!(parse_column(column).is_err(), "{column}");
        }
    }
}
