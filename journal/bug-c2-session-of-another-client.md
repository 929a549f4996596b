# C2: a client could use another's session

## How it showed
`session_of_another_client`: with a session ID from another client's URL, a stranger read rows of a forbidden table out of the kept
answers. By using the next number first, it had the owner's write acknowledged and dropped.

## Cause
Nothing compared the sender of a write with the client that had opened its session.

## Fix
With TLS the sessions layer does, for every database, in two steps.
- An ID has always held ten bits of a hash of its client's name. The proposer refuses a sender whose bits differ.
- One name in 1,024 shares those bits. So the header now has the whole hash, and a session's window keeps that of its first writer
  and refuses any other.

The refusal is `session_expired`, on which clients open a new session. Besides, an answer goes only to the very same command
([B9](bug-b9-request-id-reused.md)), which takes the right to write that partition.

We did not sign the name into the ID. The old build refuses a longer ID, and clients keep theirs, so during an upgrade one that had
opened its session at a new node could not have written at all. And IDs from before would have had to be refused, or trusted for ever.

## Tests
- `a_session_serves_only_the_client_that_opened_it`, which was seen to fail before the fix. It has a name that shares the ten bits.
- `a_session_is_of_no_use_to_another_client`, on a real node.

## Cost
Ten more bytes in each entry with an ID, in the second format, with TLS. Two certificates can no longer share a session.

A stranger who knows an ID and whose name shares the ten bits can still write first on a shard where the owner has not. The owner
is then told that the session has expired, and opens another. Answers that were kept before the second format have only the
ten bits to guard them, until their owner next writes to that shard.

## Attacked
- Run: `a_session_is_of_no_use_to_another_client` fails, with a 200, if the node does not tell the layer that it has TLS.
- Run: sessions that e51ed8b had opened served their owner through a rolling upgrade with TLS.
- Run, and **still open**: both gaps above are real. `twin382` shares the ten bits of `owner`. After an upgrade from e51ed8b it read the
  owner's kept answer, and it expired a session that the owner had not used yet. No write is lost or applied twice by that.

We worked three cures through on paper, and built none.
- An old ID and an old answer hold nothing that tells the two names apart. To refuse the stranger is to refuse the owner's retry too.
- A window of its own for each sender lets a write apply twice: a replica that has not yet seen the second format names no sender, so its
  try would go to another window than the other tries.
- More bits of the name in an ID of the same length need a mark that old IDs lack, and what is left is too little to keep sessions apart.

A longer ID is the cure for new sessions. It takes two releases: one that reads it, and one that issues it.
