//! Only for the program that `scripts/build-guided` trains, which counts what it runs.

// SAFETY: This is the signature in LLVM's `instr_prof_interface.h`, and any thread may call it.
#[expect(unsafe_code, reason = "no crate wraps only this")]
unsafe extern "C" {
    safe fn __llvm_profile_dump() -> std::ffi::c_int;
}

/// LLVM would do it in an exit handler, and a node runs none.
pub(super) fn write_counts() {
    assert_eq!(__llvm_profile_dump(), 0, "the counts could not be written");
}
