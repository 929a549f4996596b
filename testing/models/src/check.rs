//! Runs a search, and cuts a counterexample down to the steps that matter.

use std::fmt::{self, Debug, Display};
use std::hash::Hash;
use std::num::NonZeroUsize;
use std::thread::available_parallelism;

use stateright::{Checker, Expectation, HasDiscoveries, Model, Property, Representative};

/// More threads only contend for the table of visited states.
const THREADS_MAX: usize = 6;

/// What a search found.
pub struct Outcome {
    /// Distinct states visited, counting once those that differ only in the servers' names.
    pub states: usize,
    pub counterexample: Option<Counterexample>,
    /// Situations that the model should reach and did not, which would make a clean search hollow.
    pub unreached: Vec<&'static str>,
}

/// A run that breaks a promise.
pub struct Counterexample {
    pub promise: &'static str,
    pub steps: Vec<String>,
}

/// Visits every reachable state, or stops at the first broken promise.
pub fn check<M>(model: M) -> Outcome
where
    M: Model + Send + Sync + 'static,
    M::State: Representative + Clone + Debug + Hash + PartialEq + Send + Sync,
    M::Action: Clone + Debug + PartialEq,
{
    let promises =
        model.properties().into_iter().filter(|it| it.expectation == Expectation::Always);
    check_for(model, &Vec::from_iter(promises.map(|it| it.name)))
}

/// The same, but it goes on past the breaking of any other promise than these. The threads race, so
/// which promise is seen to break first is chance.
pub fn check_for<M>(model: M, promises: &[&'static str]) -> Outcome
where
    M: Model + Send + Sync + 'static,
    M::State: Representative + Clone + Debug + Hash + PartialEq + Send + Sync,
    M::Action: Clone + Debug + PartialEq,
{
    let threads = available_parallelism().map_or(1, NonZeroUsize::get).min(THREADS_MAX);
    let builder = model.checker().threads(threads).symmetry();
    let is_broken = HasDiscoveries::AnyOf(promises.iter().copied().collect());
    let search = builder.finish_when(is_broken).spawn_dfs().join();
    let mut found = search.discoveries();
    let mut outcome =
        Outcome { states: search.unique_state_count(), counterexample: None, unreached: vec![] };
    for property in search.model().properties() {
        match (&property.expectation, found.remove(property.name)) {
            (Expectation::Always, Some(path))
                if outcome.counterexample.is_none() && promises.contains(&property.name) =>
            {
                let steps = shrink(search.model(), &property, path.into_actions());
                let steps = steps.iter().map(|step| format!("{step:?}")).collect();
                outcome.counterexample = Some(Counterexample { promise: property.name, steps });
            }
            (Expectation::Sometimes, None) => outcome.unreached.push(property.name),
            _ => {}
        }
    }
    outcome
}

/// Drops steps for as long as the rest still breaks the promise. A depth-first search wanders.
fn shrink<M>(model: &M, promise: &Property<M>, mut steps: Vec<M::Action>) -> Vec<M::Action>
where
    M: Model<Action: Clone + PartialEq>,
{
    let without = |steps: &[M::Action], index| [&steps[..index], &steps[index + 1..]].concat();
    while let Some(shorter) =
        (0..steps.len()).find_map(|index| replay(model, promise, without(&steps, index)))
    {
        steps = shorter;
    }
    steps
}

/// Skips the steps that cannot be taken, and returns those taken if they break the promise.
fn replay<M>(model: &M, promise: &Property<M>, steps: Vec<M::Action>) -> Option<Vec<M::Action>>
where
    M: Model<Action: Clone + PartialEq>,
{
    let mut state = model.init_states().pop()?;
    let mut taken = Vec::new();
    for step in steps {
        // A model may count on being given only the steps that it offers.
        let mut offered = Vec::new();
        model.actions(&state, &mut offered);
        if !offered.contains(&step) {
            continue;
        }
        let Some(next) = model.next_state(&state, step.clone()) else { continue };
        state = next;
        taken.push(step);
        if !(promise.condition)(model, &state) {
            return Some(taken);
        }
    }
    None
}

impl Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Some(Counterexample { promise, steps }) = &self.counterexample else {
            write!(f, "no promise broken in {} states", self.states)?;
            return self.unreached.iter().try_for_each(|name| write!(f, "\n  never: {name}"));
        };
        write!(f, "\"{promise}\" is broken, after {} states, by:", self.states)?;
        steps.iter().try_for_each(|step| write!(f, "\n  {step}"))
    }
}
