# A read that waited for a session's end cost a watcher its connection

Found by an independent tester (a model).

## How it showed
A session of 150,000 nodes was closed. A watcher asked `exists` of their parent at the first event, and was dropped after 950 events.

## Cause
[The read's wait](half-ended-session.md) held back events, as the wait for an answer must. The deletions that it waited for overfilled the mailbox.

## Fix
The read has neither its moment nor its watch yet, so events go on during that wait.

## Tests
`zk_waiting_read_drops_watcher`.
