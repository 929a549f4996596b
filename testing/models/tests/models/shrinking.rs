//! The checker itself.

use stateright::{Model, Property, Representative};

/// It counts to three, and takes for granted that it gets only the step that it offers.
struct Counter;

#[derive(Clone, Debug, Hash, PartialEq)]
struct Count(u8);

impl Representative for Count {
    fn representative(&self) -> Self {
        self.clone()
    }
}

impl Model for Counter {
    type State = Count;
    type Action = u8;

    fn init_states(&self) -> Vec<Count> {
        vec![Count(0)]
    }

    fn actions(&self, count: &Count, steps: &mut Vec<u8>) {
        steps.extend((count.0 < 3).then_some(count.0 + 1));
    }

    fn next_state(&self, count: &Count, next: u8) -> Option<Count> {
        assert_eq!(next, count.0 + 1, "that step was not offered");
        Some(Count(next))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("below 2", |_, count: &Count| count.0 < 2),
            Property::always("below 3", |_, count: &Count| count.0 < 3),
        ]
    }
}

#[test]
fn a_counterexample_has_only_offered_steps_and_breaks_the_promise_that_was_asked_for() {
    let found = stratum_models::check_for(Counter, &["below 3"]).counterexample.unwrap();
    assert_eq!((found.promise, found.steps.concat()), ("below 3", "123".into()));
}
