# What the last checks of format 6 left open

An independent tester (a model) found these at 17e51439. No fix was tried. All but the last are new since 19faeba8.

| script | cause | the fix to try |
| --- | --- | --- |
| `waiting_lock_holds_back_goaway` | GOAWAY waits 500 ms for open calls, and the relay stops passing requests after 250 ms. | End a waiting `Lock` at the drain, as streams are. [Done later](../bugs/cluster/stopping-relay-refused-calls.md). |
| `stopping_relay_refuses_calls` | New calls are refused until the open ones are answered, since some clients give those up at GOAWAY. This is the script that `stopping_relay_swallows_requests` was at 19faeba8. That one now accepts refusals, and so is weaker. | [One that suits both kinds of client](../bugs/cluster/stopping-relay-refused-calls.md) was found later. |
| `healed_node_refuses_slow_renewals` | A node that was cut off gives a renewal only 250 ms, and clears that flag late. | Clear it at the first answer from a majority. [Fixed later](../bugs/databases/healed-node-refused-slow-renewals.md). |
| `trimmed_replica_waits_for_meta_store` | The shard's record is read before any store is replaced, to learn of splits. | Ask the donor, whose store names its children. |
| `full_spell_after_restart_refuses_first_lock` | Only the leader's memory knows that the disks were full. | Go by the count's row. |

## The audit
All 35 scenarios ran on e694e485, beside builds, at a load average of up to 230. Only `hang-fill` failed. Writes were refused for want of room when that was not due,
and the last reads ran out of time. We first took the cluster for down, but its history shows about 100 answers a second until the audit's own deadline.
One more run each of 17e51439 and 19faeba8 had not ended after seven minutes, and was stopped. [The cause was found later](../bugs/databases/refused-delete-stayed-refused.md).
