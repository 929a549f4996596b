//! The release build is safe from a bug of the compiler. An incremental build cannot show that bug.

#[path = "../compiler/example.rs"]
mod example;

#[test]
fn a_comparison_that_is_read_twice_is_compiled_rightly() {
    example::main();
}
