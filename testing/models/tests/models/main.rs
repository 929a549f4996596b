//! Each model keeps its promises as designed, and breaks one when any rule is weakened.

/// Makes a module of tests for each set of bounds: `as_designed`, and one for each weakening. So
/// every counterexample lies within bounds where the design is shown to have none. A weakening
/// without a test does not compile.
macro_rules! cases {
    ($model:ident: $($case:ident = $bounds:expr => {
        $($test:ident: $weakening:ident breaks $($promise:ident)|+,)*
    })*) => {
        $(mod $case {
            use super::*;

            #[test]
            fn as_designed() {
                let outcome = stratum_models::check($model { bounds: $bounds, weakening: None });
                println!("{outcome}");
                assert!(outcome.counterexample.is_none() && outcome.unreached.is_empty());
            }

            $(#[test]
            fn $test() {
                let weakening = Some(Weakening::$weakening);
                let model = $model { bounds: $bounds, weakening };
                let outcome = stratum_models::check_for(model, &[$($promise),+]);
                println!("{outcome}");
                assert!(outcome.counterexample.is_some(), "the rule should be needed");
            })*
        })*

        const _: fn(Weakening) = |weakening| match weakening {
            $($(Weakening::$weakening => {})*)*
        };
    };
}

mod archive;
mod etcd_gateway;
mod gateway;
mod gateway_stream;
mod global_index;
mod growth;
mod histories;
mod lease;
mod lifetimes;
mod lives;
mod log;
mod losses;
mod points;
mod read_rounds;
mod shrinking;
mod transactions;
