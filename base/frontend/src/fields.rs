//! How far a protobuf message would swell if it were decoded: an empty item takes two bytes on the
//! wire, and hundreds in memory.

use prost::encoding::{DecodeContext, WireType, decode_key, decode_varint, skip_field};

/// Deeper than prost decodes.
const DEPTH_MAX: usize = 128;

/// Counts a message's fields without decoding them, and stops soon after `max`. It also counts
/// within the fields whose numbers are in `nested[0]`, within those of theirs in `nested[1]`, and
/// so on, round and round. What is malformed is left to the decoder.
pub fn count_fields(message: &[u8], nested: &[&[u32]], max: usize) -> usize {
    count_at(0, message, nested, max)
}

fn count_at(depth: usize, mut message: &[u8], nested: &[&[u32]], max: usize) -> usize {
    let inner = nested.iter().cycle().nth(depth).filter(|_| depth < DEPTH_MAX);
    let mut count = 0;
    while count <= max
        && !message.is_empty()
        && let Ok((number, kind)) = decode_key(&mut message)
    {
        count += 1;
        if kind == WireType::LengthDelimited && inner.is_some_and(|it| it.contains(&number)) {
            let length = decode_varint(&mut message).ok().and_then(|it| it.try_into().ok());
            let Some(field) = length.and_then(|length| message.split_off(..length)) else { break };
            count += count_at(depth + 1, field, nested, max.saturating_sub(count));
        } else if skip_field(kind, number, &mut message, DecodeContext::default()).is_err() {
            break;
        }
    }
    count
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_named_fields_are_taken_for_messages() {
        let empty_items = [0x0a, 0].repeat(5);
        let message = [&[0x12, 10], &empty_items[..], &[0x1a, 10], &empty_items[..]].concat();
        assert_eq!(count_fields(&message, &[], 100), 2);
        assert_eq!(count_fields(&message, &[&[2]], 100), 7);
        assert_eq!(count_fields(&message, &[&[2, 3]], 3), 4);
        assert_eq!(count_fields(&message[..20], &[&[2, 3]], 100), 7);
    }
}
