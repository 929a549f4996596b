# Entries of append streams that had gone were in no budget

## How it showed
In [the search for costly inputs](../../searches/costly-inputs.md). A client sent an entry of 2 MiB to each of 1,000 bare logs in turn, and reset each stream when it had opened
the next. Its node grew by 2.7 GB in eight seconds, and some of those logs were down afterwards.

## Cause
A stream paid for its unanswered entries. But the log keeps an entry until it is committed, and the charge went with the stream. Only each log's own
window was left as a bound, and there may be 1,024 logs.

## Fix
The charge is in the list of unanswered entries, which the log's callbacks keep. In three runs the node then grew by 316 to 383 MB. Others [still wait](floods-to-many-logs.md).

## Tests
`an_entry_is_charged_until_it_is_committed_though_its_stream_has_gone`, seen to fail before.

## Cost
A client that abandons streams to a log which is down pays for their entries until it is back: 24 MB a log at most.

## Attacked
Read. The charge covers only what the log was given, and goes with the last callback. Entries that a stream has answered as unknown, in a lasting
outage, are no longer charged though the log keeps them. That log's window bounds those.
