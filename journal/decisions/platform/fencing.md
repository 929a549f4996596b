Replaced in part by [fencing a whole table](../databases/fencing-a-whole-table.md). A token no longer holds for one shard alone.

# Fencing

**The problem.** A lock cannot stop a holder that is paused between its last check and its write. `stratum ns lock` handed
out a token, and nothing took it. This was reasoned, not measured.

**Where the token is checked.**
- *Against the namespace, at each write.* It would be exact across shards, but the lock is on another log, so the check and
  the write are not atomic, and the pause only moves into our frontend.
- *In the table, as a condition on a row.* Clients can do that today, one partition at a time, and each database would build
  it again.
- *In a layer, against the highest token that the shard has seen.* Atomic with the write, and a write with no fence pays one
  look at its attachments. Chosen. It promises only what a partition needs: see
  [the guarantee](../../../docs/write-a-layer.md#what-fencing-guarantees).

**Above sessions**, so that a retry of a write that was in time gets its first answer.

**Lock names are per table.** The frontend puts the table's ID in front. Otherwise whoever may write one table could shut any lock
on its shard for ever, with the highest token.

**A refusal after an attempt with no answer is still "unknown".** We first took `CODE_FENCED` to settle a write. But after a
split, the first attempt may have been applied by the new shard, while the retry reaches the old one by a stale route, and is
fenced there before ownership is checked. So the Rust client says `Fenced` only if no attempt went unanswered.

**It starts on**, against our own rule for new layers, because a layer that starts off must be enabled again on each new shard.
It adds no header until a client sends a fence, so use fences only once every node is upgraded.
