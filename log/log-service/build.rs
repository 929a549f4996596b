//! Compiles `log.proto`, with no need for `protoc`.

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=log.proto");
    tonic_prost_build::configure()
        .bytes(".")
        .extern_path(".stratum.log.v1.AppendRequest", "crate::AppendRequest")
        .compile_fds(protox::compile(["log.proto"], ["."])?)?;
    Ok(())
}
