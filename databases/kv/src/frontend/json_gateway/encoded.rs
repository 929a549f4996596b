//! Turns protobuf into JSON a part at a time. Decoded whole, a long list takes 30 times its length.

use prost::encoding::{DecodeContext, decode_key, decode_varint, skip_field};
use prost_reflect::{DynamicMessage, Kind, MessageDescriptor, SerializeOptions};
use serde::ser::{Serialize, SerializeMap, Serializer};

const WHOLE_BYTES_MAX: usize = 4 << 10;
const OPTIONS: SerializeOptions = SerializeOptions::new().use_proto_field_name(true);
const SOUND: &str = "this node encoded the message";

/// A message that this node has encoded, so the items of each list are together.
pub(super) struct Encoded<'a>(pub &'a MessageDescriptor, pub &'a [u8]);

/// All the items of a repeated field, each with its key.
struct List<'a>(&'a MessageDescriptor, &'a [u8]);

impl Serialize for Encoded<'_> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let Self(kind, mut rest) = *self;
        if rest.len() <= WHOLE_BYTES_MAX {
            return serialize_whole(kind, rest, to);
        }
        let mut object = to.serialize_map(None)?;
        while let Some((number, _)) = fields(rest).next() {
            let same = fields(rest).take_while(|(it, _)| *it == number);
            let run = rest.split_off(..same.map(|(_, it)| it.len()).sum()).expect(SOUND);
            let field = kind.get_field(number).map(|it| (it.kind(), it));
            match &field {
                Some((Kind::Message(item), field)) if field.is_list() => {
                    object.serialize_entry(field.name(), &List(item, run))?
                }
                Some((Kind::Message(inner), field)) if !field.is_map() => {
                    object.serialize_entry(field.name(), &Encoded(inner, body(run)))?
                }
                _ => {
                    let part =
                        serialize_whole(kind, run, serde_json::value::Serializer).expect(SOUND);
                    for (name, value) in part.as_object().expect("a message is an object") {
                        object.serialize_entry(name, value)?;
                    }
                }
            }
        }
        object.end()
    }
}

impl Serialize for List<'_> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.collect_seq(fields(self.1).map(|(_, item)| Encoded(self.0, body(item))))
    }
}

fn serialize_whole<S: Serializer>(
    kind: &MessageDescriptor,
    bytes: &[u8],
    to: S,
) -> Result<S::Ok, S::Error> {
    DynamicMessage::decode(kind.clone(), bytes).expect(SOUND).serialize_with_options(to, &OPTIONS)
}

/// Each field's number, and its bytes with their key.
fn fields(mut rest: &[u8]) -> impl Iterator<Item = (u32, &[u8])> {
    std::iter::from_fn(move || {
        let start = Some(rest).filter(|it| !it.is_empty())?;
        let (number, wire_type) = decode_key(&mut rest).expect(SOUND);
        skip_field(wire_type, number, &mut rest, DecodeContext::default()).expect(SOUND);
        Some((number, &start[..start.len() - rest.len()]))
    })
}

fn body(mut field: &[u8]) -> &[u8] {
    decode_key(&mut field).and_then(|_| decode_varint(&mut field)).expect(SOUND);
    field
}
