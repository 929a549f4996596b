//! Compiles `table.proto`, with no need for `protoc`.

use std::path::PathBuf;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=table.proto");
    let descriptors = protox::compile(["table.proto"], ["."])?;
    let out = PathBuf::from(std::env::var("OUT_DIR")?);
    std::fs::write(out.join("descriptors.bin"), prost::Message::encode_to_vec(&descriptors))?;
    tonic_prost_build::configure()
        .bytes(".")
        // Columns in order, so that equal rows have equal bytes.
        .btree_map(".")
        .extern_path(".stratum.table.v1.Calls", "crate::Batch")
        .extern_path(".stratum.table.v1.Replies", "crate::Batch")
        .codec_path("crate::codec::Codec")
        .compile_fds(descriptors)?;
    Ok(())
}
