//! The gateway's methods, and their messages in JSON.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::LazyLock;

use bytes::{Buf, Bytes};
use prost::Message;
use prost_reflect::{DescriptorPool, DeserializeOptions, DynamicMessage, Kind, MessageDescriptor};
use serde_json::value::RawValue;
use serde_json::{Deserializer, Value};
use tonic::Status;

use super::encoded::Encoded;

pub(super) struct Method {
    pub grpc_path: &'static str,
    /// Whether its answers are a stream.
    pub is_stream: bool,
    request: MessageDescriptor,
    response: MessageDescriptor,
}

static BY_PATH: LazyLock<BTreeMap<&str, Method>> = LazyLock::new(|| {
    let pool = DescriptorPool::decode(crate::pb::DESCRIPTORS).expect("the build wrote them");
    let message =
        |name| pool.get_message_by_name(&format!("etcd.{name}")).expect("etcd.proto has it");
    let method = |line: &'static str| {
        let words = Vec::from_iter(line.split_whitespace());
        let (request, response) = (message(words[2]), message(words[3]));
        (
            words[0],
            Method { grpc_path: words[1], is_stream: words[4..] == ["stream"], request, response },
        )
    };
    include_str!("methods.txt").lines().filter(|it| !it.starts_with('#')).map(method).collect()
});

impl Method {
    /// By the path after the version. Leases have a second one, under `kv/`.
    pub fn at(path: &str) -> Option<&'static Self> {
        BY_PATH.get(path.strip_prefix("kv/").filter(|it| it.starts_with("lease/")).unwrap_or(path))
    }

    /// Encodes each JSON value of a body. As in etcd, an empty body is an empty request, and unknown
    /// fields are ignored.
    pub fn requests_in(&self, body: &[u8]) -> Result<Vec<Bytes>, Status> {
        let body = if body.trim_ascii().is_empty() { b"{}" } else { body };
        let options = DeserializeOptions::new().deny_unknown_fields(false);
        let encode = |json: serde_json::Result<&RawValue>| {
            let mut text = Cow::from(json?.get());
            if text.contains(r"\n") {
                let mut value = serde_json::from_str(&text)?;
                unwrap_base64(&Kind::Message(self.request.clone()), &mut value);
                text = value.to_string().into();
            }
            let json = &mut Deserializer::from_str(&text);
            let message =
                DynamicMessage::deserialize_with_options(self.request.clone(), json, &options)?;
            Ok(message.encode_to_vec().into())
        };
        let requests: serde_json::Result<_> =
            Deserializer::from_slice(body).into_iter().map(encode).collect();
        requests.map_err(|why| Status::invalid_argument(format!("{:.256}", why.to_string())))
    }

    /// A line for each message of a frame of gRPC replies. Our frames hold only whole ones.
    pub fn json_of(&self, mut frame: Bytes) -> Vec<Bytes> {
        let mut lines = Vec::new();
        let (before, after) = if self.is_stream { (r#"{"result":"#, "}\n") } else { ("", "\n") };
        while frame.has_remaining() {
            let (_is_compressed, length) = (frame.get_u8(), frame.get_u32() as usize);
            let mut json = Vec::from(before);
            serde_json::to_writer(&mut json, &Encoded(&self.response, &frame.split_to(length)))
                .expect("every message has a form in JSON");
            json.extend(after.bytes());
            json.shrink_to_fit();
            lines.push(json.into());
        }
        lines
    }
}

/// The `base64` command breaks its lines, which etcd ignores.
fn unwrap_base64(kind: &Kind, value: &mut Value) {
    match (kind, value) {
        (Kind::Bytes, Value::String(text)) => text.retain(|it| !matches!(it, '\r' | '\n')),
        (_, Value::Array(items)) => items.iter_mut().for_each(|it| unwrap_base64(kind, it)),
        (Kind::Message(message), Value::Object(fields)) => {
            for (name, value) in fields {
                let field = message.get_field_by_name(name);
                if let Some(field) = field.or_else(|| message.get_field_by_json_name(name)) {
                    unwrap_base64(&field.kind(), value);
                }
            }
        }
        _ => {}
    }
}
