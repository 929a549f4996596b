//! Cargo takes its profile only from the program's own workspace, so a program that is built outside
//! this one has no overflow checks unless it asks. It would store a wrapped number where this one halts.

use std::hint::black_box;
use std::panic::{catch_unwind, set_hook, take_hook};

#[cfg(panic = "abort")]
compile_error!(
    "a panic in apply must halt only its replica; remove `panic = \"abort\"` from the profile"
);

/// Call it before there are other threads, since it silences panics for a moment.
pub(super) fn require() -> anyhow::Result<()> {
    let report = take_hook();
    set_hook(Box::new(|_| {}));
    let wraps = catch_unwind(|| black_box(u8::MAX) + 1).is_ok();
    set_hook(report);
    anyhow::ensure!(
        !wraps,
        "this program was built without overflow checks; add `overflow-checks = true` under \
         [profile.release] in its Cargo.toml"
    );
    Ok(())
}
