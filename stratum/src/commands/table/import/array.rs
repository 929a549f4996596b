//! Splits a JSON array into its items, however they are laid out in lines.

use serde::de::IgnoredAny;

use super::format::BYTE_ORDER_MARK;

/// Each with the bracket before it, if it is the first, and with the comma or the bracket and the
/// spaces after it. `bytes` begin where an item does.
pub fn items(mut bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let item;
        (item, bytes) = bytes.split_at(first_length(bytes));
        (!item.is_empty()).then_some(item)
    })
}

/// A malformed item ends with the line that has the mistake.
fn first_length(bytes: &[u8]) -> usize {
    let opened = bytes.strip_prefix(BYTE_ORDER_MARK).unwrap_or(bytes).trim_ascii_start();
    let text = opened.strip_prefix(b"[").unwrap_or(opened).trim_ascii_start();
    let mut values = serde_json::Deserializer::from_slice(text).into_iter::<IgnoredAny>();
    let after = match values.next() {
        Some(Err(mistake)) if !text.starts_with(b"]") => {
            let lines = text.split_inclusive(|&byte| byte == b'\n').take(mistake.line());
            &text[lines.map(<[u8]>::len).sum()..]
        }
        _ => match text[values.byte_offset()..].trim_ascii_start() {
            [b',' | b']', rest @ ..] | rest => rest.trim_ascii_start(),
        },
    };
    bytes.len() - after.len()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_array_is_split_whatever_its_lines() {
        for expected in [
            &[r#"[{"a": "},"}, "#, r#"{"b": [1, {}]}]"#][..],
            &["[\n  {\n    \"a\": 1\n  },\n  ", "{\n  }\n]\n"],
            &["\u{feff}[{},\r\n", "{}]\r\n", "[{}]"],
            &["[ ]\n"],
            &["[{},\n", "{\"a\": no},\n", "{},\n", "{\"cut\": \"sh"],
        ] {
            let text = expected.concat();
            assert!(items(text.as_bytes()).eq(expected.iter().map(|it| it.as_bytes())), "{text}");
        }
    }
}
