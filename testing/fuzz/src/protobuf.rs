//! Well-formed protobuf with awkward values, drawn from the `.proto` files themselves, so that a
//! new field or method is fuzzed from the day that it is added.

use std::path::Path;

use prost::encoding::{WireType, encode_key, encode_varint};
use protox::prost_reflect::{DescriptorPool, FieldDescriptor, Kind, MessageDescriptor};
use rand::Rng;
use rand::seq::IndexedRandom;

pub const TABLE: &str = "databases/table/api/table.proto";
pub const ETCD: &str = "databases/kv/etcd.proto";
pub const LOG: &str = "log/log-service/log.proto";
/// Most names are this, so that most requests are about something that exists.
pub const NAME: &str = "a";

const DEPTH_MAX: u32 = 5;
const NUMBERS: [u64; 12] =
    [0, 1, 1, 2, 3, 9, 1000, u32::MAX as u64, i64::MAX as u64, 1 << 63, u64::MAX - 1, u64::MAX];
const KEYS: [&[u8]; 10] =
    [b"a", b"a", b"a", b"b", b"", b"\0", b"a\0", b"\xff", &[0xff; 16], &[b'k'; 1100]];

/// `file` is from the root of the repository.
pub fn schema(file: &str) -> DescriptorPool {
    let file = Path::new(env!("CARGO_MANIFEST_DIR")).ancestors().nth(2).expect("a root").join(file);
    let mut compiler = protox::Compiler::new(file.parent()).expect("a folder");
    compiler.open_file(&file).expect("a sound file").descriptor_pool()
}

pub fn draw(message: &MessageDescriptor, random: &mut impl Rng) -> Vec<u8> {
    draw_at(0, message, random)
}

fn draw_at(depth: u32, message: &MessageDescriptor, random: &mut impl Rng) -> Vec<u8> {
    let mut bytes = Vec::new();
    for field in message.fields().filter(|_| depth < DEPTH_MAX) {
        let count = match (field.containing_oneof(), field.kind()) {
            _ if field.is_list() || field.is_map() => *[0, 1, 1, 2].choose(random).expect("some"),
            (Some(choice), _) => random.random_ratio(1, choice.fields().len().max(2) as u32).into(),
            (_, Kind::String) => 1,
            (_, Kind::Bytes | Kind::Message(_)) => random.random_bool(0.7).into(),
            _ => random.random_bool(0.4).into(),
        };
        (0..count).for_each(|_| add(depth, &field, random, &mut bytes));
    }
    bytes
}

fn add(depth: u32, field: &FieldDescriptor, random: &mut impl Rng, bytes: &mut Vec<u8>) {
    let number = *NUMBERS.choose(random).expect("there are some");
    let contents = match field.kind() {
        Kind::Message(inner) => draw_at(depth + 1, &inner, random),
        Kind::String if random.random_bool(0.95) => NAME.into(),
        Kind::String | Kind::Bytes => KEYS.choose(random).expect("there are some").to_vec(),
        Kind::Double | Kind::Fixed64 | Kind::Sfixed64 => {
            encode_key(field.number(), WireType::SixtyFourBit, bytes);
            return bytes.extend(number.to_le_bytes());
        }
        _ => {
            encode_key(field.number(), WireType::Varint, bytes);
            return encode_varint(number, bytes);
        }
    };
    encode_key(field.number(), WireType::LengthDelimited, bytes);
    encode_varint(contents.len() as u64, bytes);
    bytes.extend(contents);
}
