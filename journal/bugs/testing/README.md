# Bugs: the tests themselves

Each entry is as it was written. [The known issues](../../../docs/known-issues.md) say what is open today.

- [The simulator takes an isolated thread on a hung disk for a task](isolated-work-on-a-hung-disk.md)
- [The search of the MetaStore's model missed runs by chance](model-search-missed-runs.md)
- [A test's moderate load was a flood, now and then](relay-test-was-a-flood.md)
- [The storm's test ran out of time on a busy machine](test-storm-quadratic.md)
- [Tests that failed on a busy machine](tests-on-a-busy-machine.md)
- [A model's test failed one run in fifty](shrinking-took-steps-never-offered.md)
- [A seed did not replay, one time in two](pre-votes-in-a-random-order.md)
- [The store's tests passed, and then crashed as they exited](crash-at-exit.md)
- [A miscompiled flag silenced nodes](miscompiled-flag-silenced-nodes.md)
- [What the cache evicted changed a simulation's run](eviction-broke-replay.md)
