//! Every target, from one seed. Set `FUZZ_SEED` for another.

use stratum_fuzz::TARGETS;

#[test]
fn no_decoder_is_fooled_or_brought_down() {
    let seed = std::env::var("FUZZ_SEED").map_or(0, |seed| seed.parse().unwrap());
    std::thread::scope(|scope| {
        for target in &TARGETS {
            let thread = std::thread::Builder::new().name(target.name.into());
            thread.stack_size(8 << 20).spawn_scoped(scope, move || target.run_from(seed)).unwrap();
        }
    });
}
