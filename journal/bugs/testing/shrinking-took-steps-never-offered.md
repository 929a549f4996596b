# A model's test failed one run in fifty

Found by CI, which refused the work that ends at ec261224 for it. The customer's list has it as K66 and K67.

## How it showed
`lives::five_members::all_but_one` panicked with "no entry is ever removed" in 21 of 1,100 runs.

## Cause
The search runs on six threads, so the counterexample that it finds is chance. `shrink` then drops steps and replays the rest, and gave
`next_state` steps that `actions` would not have offered in the shortened run. `Lives` keeps some of its guards in `actions`, as stateright allows.
Besides the panic, such a replay could have printed a counterexample that the model does not have.

The same chance had a second way to fail a test. A search ended at the first broken promise of any kind, and the test then demanded a certain one.

## Fix
A replay skips a step that its state does not offer. A weakening's test searches for the promises that it names, and goes on past any other.
Both are in `check.rs`, so they hold for every model. One thread would also have made the search repeatable, but would have hidden the first mistake.

## Test
`a_counterexample_has_only_offered_steps_and_breaks_the_promise_that_was_asked_for`.
