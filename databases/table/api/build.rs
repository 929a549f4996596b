//! Compiles `table.proto`, with no need for `protoc`.

use std::path::PathBuf;

const PACKAGE: &str = ".stratum.table.v1";
/// The messages that `shallow` has its own versions of, and what they leave encoded.
const SHALLOW: &[(&str, &[&str])] = &[
    ("GetResponse", &["row"]),
    ("ScanResponse", &["rows"]),
    ("WriteResponse", &["rows"]),
    ("Unmet", &["row"]),
    ("TransactResponse", &[]),
    ("PartResult", &["rows"]),
    ("RowsPage", &["rows"]),
    ("RowChange", &["row"]),
    ("WatchResponse", &[]),
    ("BatchGetResponse", &[]),
    ("Reply", &[]),
];
/// `FieldDescriptorProto.Type.TYPE_BYTES`.
const TYPE_BYTES: i32 = 12;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=table.proto");
    let mut descriptors = protox::compile(["table.proto"], ["."])?;
    let out = PathBuf::from(std::env::var("OUT_DIR")?);
    std::fs::write(out.join("descriptors.bin"), prost::Message::encode_to_vec(&descriptors))?;
    let builder = tonic_prost_build::configure()
        .bytes(".")
        // Columns in order, so that equal rows have equal bytes.
        .btree_map(".")
        .extern_path(format!("{PACKAGE}.Calls"), "crate::Batch")
        .extern_path(format!("{PACKAGE}.Replies"), "crate::Batch")
        .codec_path("crate::codec::Codec");
    builder.clone().build_server(false).compile_fds(descriptors.clone())?;

    std::fs::create_dir_all(out.join("shallow"))?;
    let mut builder = (builder.build_client(false).out_dir(out.join("shallow")))
        .extern_path(format!("{PACKAGE}.Code"), "crate::pb::Code")
        .extern_path(format!("{PACKAGE}.WriteRequest"), "crate::shallow::WriteRequest")
        .extern_path(format!("{PACKAGE}.TransactRequest"), "crate::shallow::WriteRequest");
    for message in descriptors.file.iter_mut().flat_map(|file| &mut file.message_type) {
        let name = message.name().to_owned();
        if let Some((_, encoded)) = SHALLOW.iter().find(|(it, _)| *it == name) {
            for field in message.field.iter_mut().filter(|it| encoded.contains(&it.name())) {
                (field.r#type, field.type_name) = (Some(TYPE_BYTES), None);
            }
        } else if !matches!(&*name, "Calls" | "Replies" | "WriteRequest" | "TransactRequest") {
            builder =
                builder.extern_path(format!("{PACKAGE}.{name}"), format!("crate::pb::{name}"));
        }
    }
    Ok(builder.compile_fds(descriptors)?)
}
