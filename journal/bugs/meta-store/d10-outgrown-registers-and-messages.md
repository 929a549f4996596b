# D10: what outgrew a register or a message

## How it showed
- `untrimmed_log_fills_its_chain`: after 7,000 seals a bare log was down for good, and could not be trimmed.
- `long_chains_outgrow_a_message`, `many_tables_outgrow_a_message`: with a map of over 64 MiB, no node could restart.
- `many_tables_cannot_split`: a shard of 13,500 tables could never be split.

## Cause
A chain, and a split's plan, are each one register of 1 MiB, and nothing looked at their size until it was too late. A node got all
that it watched in one message.

## Fix
- **Chains.** A seal that can wait is refused beforehand once the chain would pass half of a register, and a repair once it would not
  fit. At seven eighths a bare log refuses entries, and empty segments are not kept, so failovers go on. A chain that does not fit
  sheds its segments' reasons. A trim of what is known to be committed no longer asks for the tail first.
- **Pages.** A member cuts an answer of over 56 MiB at a revision, and says that there is more. The node puts the pages together
  before anyone sees them, so no map is ever partial. A relay sends such a poll on to the members.
- **Tables.** The 10,001st is refused. This follows from the size of a register, so it is no setting. A shard that has too many
  already says so before its split claims an ID.

Clusters that e51ed8b had left so were upgraded by hand. One with 70 chains of 1 MB came back by itself. A log that was down with a
full chain said to trim it, and served again after the trim. A shard with over 11,000 tables serves, and splits once some are dropped
(that was not run).

## Tests
Each was seen to fail without its fix: `a_seal_that_can_wait_is_refused_while_there_is_room_for_failovers`,
`a_full_chain_makes_room_for_a_failover`, `registers_that_do_not_fit_in_one_message_are_heard_all_at_once`, and
`a_table_is_refused_before_a_split_could_not_list_them_all`. So were the two in `log/log-service/src/frontend/full_chain.rs`: a bare
log's refusal of entries, and its trim while it is down.

## Cost
- The limits above. A bare log that has over about 6,000 segments already takes no entries until it is trimmed.
- An answer that has more pages has a new field, which e51ed8b cannot read. So a node of that build cannot start on a map of 56 to
  64 MiB once the members are upgraded. Smaller answers are as they were.

## Attacked
**Broken, and [mended](../recovery/recover-large-map.md).** `recover_large_map` (run): with 40 MB of chains and three disks lost, `recover` says that no node holds
any of the MetaStore. It changes nothing, and with 4 MB it works. Both its probe and the state that it hands out would need pages.

**Held.**
- Read: no two registers share a revision. Founding, a swap and a rebuild all write through `put`, which counts each, as it did in
  e51ed8b. A restore founds a new store. So a page ends between two writes, and a register that is written again meanwhile comes
  again in a later one. The pages of a poll are dropped together if its member changes.
- Run: a crowded bare log outlives its failovers, and one that is down is trimmed (the two new tests). That trim's answer may be an
  error until the failover has come. The client asks again.
- Read: only a halted segment is sealed without a check of room. A shard is never refused entries for its chain. But one that went
  untrimmed for all of its 7,000 seals would be down, and nothing here could trim it ([since mended](../log/full-chain-of-a-shard.md)). Nor is a loglet's config bounded: one of
  hundreds of kilobytes fills a chain in a few failovers. That was not run.

## What is left
`a_log_that_is_never_trimmed_takes_entries_after_any_number_of_failovers` is expected to fail. Servers file records by segment, so a chain cannot merge old ones.
It would have to span several registers, which changes what every seal swaps. That was not built.
