//! How far a protobuf message would swell if it were decoded: an empty item takes two bytes on the
//! wire, and hundreds in memory.

use prost::DecodeError;
use prost::encoding::{DecodeContext, WireType, decode_key, decode_varint, skip_field};

/// Deeper than prost decodes.
const DEPTH_MAX: usize = 128;

/// Counts a message's fields without decoding them, and stops soon after `max`. It also counts
/// within the fields whose numbers are in `nested[0]`, within those of theirs in `nested[1]`, and
/// so on, round and round.
///
/// What cannot be counted must not be decoded: prost decodes all of a field that runs past the end
/// of the message around it, and fails only then.
pub fn count_fields(message: &[u8], nested: &[&[u32]], max: usize) -> Result<usize, DecodeError> {
    count_at(0, message, nested, max)
}

fn count_at(
    depth: usize,
    mut message: &[u8],
    nested: &[&[u32]],
    max: usize,
) -> Result<usize, DecodeError> {
    let inner = nested.iter().cycle().nth(depth).filter(|_| depth < DEPTH_MAX);
    let mut count = 0;
    while count <= max && !message.is_empty() {
        let (number, kind) = decode_key(&mut message)?;
        let rest = message;
        skip_field(kind, number, &mut message, DecodeContext::default())?;
        count += 1;
        if kind == WireType::LengthDelimited && inner.is_some_and(|it| it.contains(&number)) {
            let mut field = &rest[..rest.len() - message.len()];
            let _length = decode_varint(&mut field)?;
            count += count_at(depth + 1, field, nested, max.saturating_sub(count))?;
        }
    }
    Ok(count)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_named_fields_are_taken_for_messages() {
        let empty_items = [0x0a, 0].repeat(5);
        let message = [&[0x12, 10], &empty_items[..], &[0x1a, 10], &empty_items[..]].concat();
        assert_eq!(count_fields(&message, &[], 100), Ok(2));
        assert_eq!(count_fields(&message, &[&[2]], 100), Ok(7));
        assert_eq!(count_fields(&message, &[&[2, 3]], 3), Ok(4));
    }

    #[test]
    fn a_field_that_runs_past_the_message_around_it_is_an_error() {
        let inner = [&[0x22, 100], &[0x12, 0].repeat(50)[..]].concat();
        let counted =
            |stated| count_fields(&[&[0x12, stated], &inner[..]].concat(), &[&[2], &[4]], 99);
        assert_eq!(counted(102), Ok(52));
        assert!(counted(3).is_err() && counted(103).is_err());
    }
}
