# A second reading of checks that changed after 59003223

By an independent reader, a model that wrote none of these changes. It read the tests at 96c32fd4 beside the old ones, and ran none. Figures for the cadence are worked out from its constants.

| check | as strict? |
| --- | --- |
| Catching up: the shard that outruns copy and player | **No**, on purpose. Stricter on the shard's rate, weaker on the replica |
| Catching up: `a_throttle_ends_when_its_replica_dies` | Nothing is lost: its subject is gone |
| Catching up: the replica that is ten times too slow | Yes: only its name changed |
| Cadence: a steady stream | Yes, and stricter |
| Cadence: a heavy stream | **No**: twice the bound, at another load |
| Cadence: senders who wait | The same bound, but **only for the sequencer's own node** |
| Merging after many gets | **No**: deleted with its rule, and nothing replaces it |

None of these judges lost data or a wrong answer.

## Catching up
[Its entry](catching-up-without-a-throttle.md) is accurate. The old test had the replica back within 80 s of flood, and the new one gives it a minute of silence.
The new one also compares the replicas' contents, which the old did not. Its floor is 85% of the rate in every 5 s, where the old had 20% in every second, and 95% once the replica was back.
The lost case is an open bug: `catch_up_at_saturation` is unchanged, and still demands a return during the flood. So promise R10 must go on counting as broken.

The deleted test ran in the scene that is short of CPU, and the one that stays does not. With no throttle to end, that matters little.

## From `pace.rs` to `cadence.rs`
- **A steady stream** had under 300 rounds a second. It now has 206 to 210, and two slower logs are tried too. The control of 1,000 rounds is kept.
- **A heavy stream** was 50,000 requests a second, in batches of at most 128. It is now 100,000 a second, in batches of at most 25 KiB, which is 256 of its requests.
  At the old load the cadence makes batches of about 240, so the old test would fail. The new one does fail without `WORTHY_BYTES` (480 requests).
  But `STREAM_GAP_MIN` lifts that bound above about 12 MB/s, and the test offers 10. [The design's entry](../decisions/speed/the-write-round.md#checks-that-moved) says "the same senders", which is not so for this one.
- **Senders who wait** are the same five counts, with the same 99%. The old stretch was in each node's proposer, so that test spoke for every node.
  The cadence holds other nodes' records by another path, `note_forwarded` and `wait_until`, and the test's callers never take it. Only a lone forwarded sender after a lull is tested. Add callers whose records are forwarded.

## Merging after many gets
`files_that_have_gathered_are_merged_once_many_gets_read_them` went with `GETS_MAX`. It cannot hold now, so it was right to delete it. The test of a range keeps all of its assertions.
The reason given is that a get asks only the unmerged files' filters. `a_get_is_one_read_as_soon_as_a_store_is_open` shows that for disk reads among four files. Nothing bounds a get's cost among the 10 to 13 that may now gather.
[Cold rows and scans](../decisions/speed/cold-rows-and-scans.md#the-design) added the rule since scans fetch their rows by gets, and still says that it holds.
