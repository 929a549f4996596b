//! Stops the build of a node if this compiler, with this build's MIR passes, compiles
//! `compiler/example.rs` wrongly. Cargo gives the same passes to every library.

use std::error::Error;
use std::path::Path;
use std::process::Command;
use std::{env, fs};

const EXAMPLE: &str = "compiler/example.rs";
const PASSES: &str = "mir-enable-passes=";

fn main() -> Result<(), Box<dyn Error>> {
    println!("cargo::rerun-if-changed={EXAMPLE}");
    let program = Path::new(&env::var("OUT_DIR")?).join("example");
    // The other flags may be for another machine.
    let flags = env::var("CARGO_ENCODED_RUSTFLAGS")?;
    let passes = flags.split('\x1f').filter_map(|flag| flag.split_once(PASSES));
    let compiled = Command::new(env::var("RUSTC")?)
        .args(passes.map(|(_, passes)| format!("-Z{PASSES}{passes}")))
        .args(["-O", "--edition=2024", EXAMPLE, "-o"])
        .arg(&program)
        .status()?;
    if !compiled.success() {
        return Err(format!("{EXAMPLE} does not compile").into());
    }
    if !Command::new(&program).output()?.status.success() {
        println!(
            "cargo::error=this Rust compiles some correct programs wrongly; set RUSTC_BOOTSTRAP=1, \
             and add -Z{PASSES}-SimplifyComparisonIntegral to RUSTFLAGS"
        );
    }
    Ok(fs::remove_file(program)?)
}
