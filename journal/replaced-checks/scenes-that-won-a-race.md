# Three simulated scenes had relied on winning a race

All three failed on 5863d77b, on every run. The likely trigger is 4be4c719, in which [writes to peers began to gather](../decisions/speed/fewer-rounds.md),
since that reshuffled the simulator's draws. It was not bisected. Each now waits for what it had assumed. No seed, fault or limit changed.

| test | what happened | what it does now |
| --- | --- | --- |
| `a_rebuilding_lifts_the_registers_that_nobody_has_heard_of_past_an_earlier_one` | On seed 2 the register was synced on n3, n4 and n5 alone when the power went, and the test wipes those three. `recover` may lose such a write, so both versions were 0. | It lets a second pass before the first fault. It also asserts that the value survives the first two rebuildings. |
| `every_node_rests_after_a_long_costly_entry_and_small_writes_go_on_meanwhile` | A command was refused as `Overloaded`. By the code, one that n2 takes before it has applied the entry of 2 s waits for that and for the rest of 1.5 s, and is stale after 3 s. | It reads on n2 first. |
| `a_replica_that_is_moved_away_and_straight_back_copies_once` | It no longer showed [its open bug](../bugs/cluster/move-wastes-a-snapshot.md). The donor, whose messages are delayed, was now the MetaStore's leader too, and the receiver never dropped its replica between the two moves. | It waits for the receiver to drop its replica, and shows the bug again. |

`no_database_depends_on_what_is_under_the_stack` failed too, since 3f25a381 added `stratum-import`. That is now an allowed crate.
It lies in `databases/`, so the same test holds it to the same list.

## A script's first look at status

`restored_kv_overdraws_empty_disks` once had no verdict. Just after it had written 25 MB and begun a backup, it asked once for a lock and for status without findings, and did not say which it missed.
A finding such as a lagging replica is true for a moment then, and is not what the script is about. It now waits up to 20 s for that scene, and prints what it saw. Its restores and its verdict are as before.

## Waiting for health, and then looking again

`old_data_opens`, `rolling.py` and `refused_recover_wedges_restore` waited until the cluster had no ailment, and then judged by a second look. On crowded cores `old_data_opens` once passed the first,
and at the second status said "s1 is waiting for something", as it does while a peer is late. They now judge by the look that ended the wait, with the same deadlines. A cluster that stays unwell still fails.

## An independent reader's verdict on the last two sections

The reader is a model that wrote none of this, and only read the changes.

- **The first look at status: as strict.** Only the scene waits. It still needs a lock and no finding in one look, and the verdict is untouched.
- **Looking again: a little weaker.** The old checks needed two good looks in a row, and the new need one. So a cluster that keeps falling ill and recovering now passes
  whenever one look finds it well, where the second look might have caught it. One that stays ill, has lost a node or has diverged still fails.
  To wait for two good looks in a row, within the same deadline, would mend the race and lose nothing.

After that reading, `wait_out` asks for two good looks in a row.

## A deaf client's calls raced their barrier

`a_client_that_reads_no_replies_stops_only_its_own_stream` sent 10,000 gets of a large row at once, and demanded that under half be taken. A stream takes 1,024 a turn until replies wait for its client,
and none does before the first barrier has passed. By reading, reads are now paced, so that can take over five turns. In a plain build it failed 21 times in 30.
It now sends a tenth, waits for one reply, and sends the rest. The number of calls and the limit are unchanged.
An independent reader (a model) agreed that the old test was wrong, and found the new one weaker, since flow control might stop the stream first. On its advice the client reads ten more replies.
Nobody has yet seen the new test fail with `wants_more` forced true.

## A write that 97c10ed1 left in doubt

On a crowded machine `old_data_opens` twice could not set its scene, since the old program answered a write with 504. The likely cause, a disk that other work held up, was not traced.
While the old program runs, a put or a delete is now sent again after that. What is asked of the new program is unchanged. Nobody else has checked this.
