use std::process::ExitCode;

use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> ExitCode {
    stratum::Command::parse().run().unwrap_or_else(|error| {
        eprintln!("stratum: {error:#}");
        ExitCode::FAILURE
    })
}
