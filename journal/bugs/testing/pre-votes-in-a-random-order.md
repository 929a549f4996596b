# A seed did not replay, one time in two

Found by CI: `upkeep`, seed 3, after unrelated changes had moved its timing. Six runs gave two fingerprints.

Their logs were equal for 51 s, until a MetaStore member began its election 155 µs apart. We first looked for a new unbiased `select!`, and then for two random draws in swapped order in the member's supervisor.
The cause is older. A pre-vote waits until its peer is up, all on one `watch`, and those calls were in a `FuturesUnordered`. If two peers came up at once, the order of the messages was chance.
They are now polled in a fixed order.
