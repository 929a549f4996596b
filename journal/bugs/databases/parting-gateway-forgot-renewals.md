# A gateway that parted forgot renewals and credit

Found by the customer's list: `zk_call_while_parting_renews_nothing`, `zk_java_sessions_expire_beside_large_reads` and `zk_parting_gateway_gives_no_credit`.

## How it showed
Sessions of 20 s expired 9 s after an answered call, with no fault. And when a replica was stopped, clients that read a large node with a watch were disconnected.

## Cause
A stream that parted took no records, but went on with its beats. A connection dropped the renewal that it could not send, and the old replica then confirmed a beat that came after it. Credit could not go up either, so no answer of over 512 KB ended.

## Fix
Parting stops only calls. A renewal is a debt of the stream's outbox, which sends it up each new stream until a later beat is confirmed. [The design](../../decisions/databases/the-streams-duties.md) has the rest.

## Cost
A busy session's renewal is a record of its own, where it was a bit in a call.

## Tests
The scripts. In simulation, `a_session_lasts_its_whole_timeout_from_a_call_that_came_while_its_gateway_parted` and `a_large_read_with_a_watch_is_finished_while_its_gateway_parts`. The model `gateway_stream`.
