//! Runs the target named by `FUZZ_TARGET` under libFuzzer, from its samples in `FUZZ_CORPUS`.

#![no_main]

use std::sync::LazyLock;

use stratum_fuzz::Target;

static TARGET: LazyLock<&Target> = LazyLock::new(|| Target::named(&variable("FUZZ_TARGET")));

fn variable(name: &str) -> String {
    std::env::var(name).expect("run this through scripts/fuzz")
}

fn write_samples() {
    for (index, sample) in (TARGET.samples)().iter().enumerate() {
        std::fs::write(format!("{}/sample-{index}", variable("FUZZ_CORPUS")), sample).unwrap();
    }
}

libfuzzer_sys::fuzz_target!(init: write_samples(), |input: &[u8]| (TARGET.run)(input));
