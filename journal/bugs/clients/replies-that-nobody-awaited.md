# A starved client's new calls waited behind replies that nobody awaited

## How it showed
[On a starved machine](../testing/tests-on-a-busy-machine.md#what-still-fails-on-a-starved-machine), `overload_is_shed_and_costs_no_session_no_failover_and_no_answer`
failed 8 times in 9. Its client had about a tenth of a core. Ten seconds after its surge had ended, its new calls still waited for over 20 s.

## Cause
A get is some tens of bytes, and its reply there is 30 KB, so in a moment a client can ask for more than it reads in minutes. A node serves a burst
however long that takes, and needs eight late arrivals to tell overload from one. It comes to each only when the client has read the replies to the
one before. No call carries a deadline, so the node went on answering calls that the client had given up on, and the client kept the stream, since it was not silent.

## Fix
The Rust client ends a stream that has brought only replies to lost calls, for 3 s and 4 MB in a row. The node then drops what it owed, as it does for any
client that leaves. Calls that were still waiting are lost as on any broken stream: a write that was sent is in doubt, and goes again with the same ID.

The node is as it was. Refusing old calls there would break the promise that a burst sheds nothing, and only the client knows whether it still waits.

## Tests
`a_slow_clients_new_calls_do_not_wait_for_the_replies_to_those_that_timed_out` lets replies through at a fixed pace, at which the surge's would take five minutes.
Without the fix no new call was served in its minute. With it the test takes about 4 s.
`a_stream_is_clogged_only_while_many_bytes_that_nobody_awaits_keep_coming` has the cases in which a stream must be kept.

The last load of `overload_is_shed…` was run again on three real nodes, with `stratum bench` stopped and continued to hold it to a share of a core. The two builds took turns, on a busy machine.
These are of its last phase, which has 200 calls:

| share of a core | build | calls that failed | the reads' longest stall, in s |
| --- | --- | --- | --- |
| a tenth | before | 0, 0 | 13.1, 12.4 |
| | after | 0, 0 | 0.7, 0.8 |
| a twenty-fifth | before | 200, 200, 200 | 18.5, 18.0, 24.7 |
| | after | 0, 0, 0 | 5.8, 1.5, 1.7 |

## Cost
Such a client connects anew, at most once in 3 s for each stream, and sends again the calls that were waiting there.
**Writes that were waiting behind the surge are then in doubt**, though they might have been answered later. One that then runs out of time ends as "outcome unknown". An awaited reply costs no look at the clock.
Throughput was not measured. No format or protocol changed.

## Attacked
By a reviewer who did not write it. 800 adds with IDs, across four ended streams, were each applied once. None was ever said not to have arrived, so that answer was not tested. A slow stream whose calls are all
awaited was kept. Of 8,000 writes that were sent with no retries, 6,000 were lost in doubt. **That first fix was partial:** with one call in 200 of a surge waiting for a minute, no new call was served in that minute.

## A few patient calls
Any awaited reply began the count anew, so a new call could wait for as long as the most patient ones of a surge. Now an awaited reply only makes up for eight times
its bytes, unless its call was made after the count began, which shows that new calls are served. So a stream is ended if under a ninth of what it brings is awaited.

`a_few_patient_calls_in_a_surge_do_not_keep_a_slow_clients_new_ones_waiting` was expected to fail, and now passes unchanged.
`a_few_awaited_replies_do_not_keep_a_stream_that_serves_no_new_call` has the cases in which the stream is kept.

**The patient calls are lost with the stream**, though they were being served. The client sends them again, within their deadlines, and a write is in doubt until then.
To keep the old stream for them, beside a new one, would spend the starved client's time on the rest of the surge.

Another reviewer attacked this with 400 patient adds with IDs in a surge. 58 were answered, and 342 were lost with the stream, all as in doubt. Each was sent again, and had then been applied once.
None of the 342 had taken effect before, and none was said not to have arrived. So those two cases were only read: the stream ends as any broken one does, and a write in doubt is never called refused.

## What is left
Any other program that uses `Pipeline`, and gives up on calls, must end its stream in the same way. The Python client does not use it.
New calls still wait behind a burst whose replies are all awaited.

## Many patient calls
If over a ninth of a surge's bytes were awaited, the stream was kept, and new calls timed out. Now awaited replies make up for nothing once a call has timed out that was made after the unwanted ones began.
`many_patient_calls_in_a_surge_do_not_keep_a_slow_clients_new_ones_waiting` was expected to fail, and passes unchanged.

dba22d1d had that rule, broke `a_few_awaited_replies_do_not_keep_a_stream_that_serves_no_new_call`, and was taken back. We guessed that the two tests contradict each other. They do not: that commit had also
stopped restarting the 3 s when awaited replies had made up for all. Each count now has its own start.

The Go client restarted its count at any awaited reply, so one patient call in 4 MB was enough there. It has the new rule too: `TestAwaitedRepliesDoNotKeepAStreamBehindWhichNewCallsTimeOut`.

The cost is that more patient calls are lost with such a stream, and sent again. Their writes are in doubt until then.
