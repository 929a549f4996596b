# The window's model of a flood was eased, and is strict again

`it_fills_any_link_and_keeps_the_queue_short` shares its model with two new tests. For those it was given 30 s to settle where it had 15, every frame was made a probe, and a first beat told it the distance.
A second reader (a model) found that looser. The test has its 15 s, its assertion about probes and its full first frame back, and passes. Only streams that share a link begin with a beat, as real ones do.

That reader also found these changed checks as strict as before, or stricter:

- [a session's length](a-session-that-is-one-byte-longer.md), and [a transfer's least rate](a-transfers-least-rate.md);
- the store's `against_memory`, half of whose writes now go behind;
- `retry_in_another_order_applies_twice_across_upgrade`;
- `lib/deploy_pods.py`, which now applies the manifest's startup probe too.
