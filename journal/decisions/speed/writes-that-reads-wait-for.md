# Rounds of writes, where nothing is batched

*2027-01-08.* Code: `base/host/src/pace.rs`, `log/loglets/src/native/own_appends.rs`. 8369117e has each choice behind a switch.

Five nodes had ten cores of a busy machine, with data in memory, and every answer was right. Each figure is one phase of 2 s. Cores are the loops' alone, which leaves out flushes.

## Fewer rounds for many clients
The leader's proposer [stretches its gap](fewer-rounds.md) to 3.5 ms, but forwarded records waited to share its round only after an append of 4 KB. A fifth of `many-clients.json` is less than that.
So there were some 700 rounds a second, of a dozen commands each. They now also wait after four appends in a row at about the stretched gap, which leaves 260 rounds.

| `many-clients.json`, 60,000 | cores | writes' p50, ms | p99 |
| --- | --- | --- | --- |
| before | 5.4, 5.8 | 4.6, 5.0 | 13, 19 |
| **forwarded records share the leader's rounds** | 5.0, 5.2, 4.8 | 6.0, 6.2, 5.8 | 17, 17, 17 |
| and followers forward every 2 ms | 5.0, 5.2 | 6.5, 6.7 | 19, 19 |

It spends most of the writes' margin: `seek` had a p99 of 18 ms at 100,000.

## Sooner, when reads wait
With `--protocol zookeeper`, Kestrel's table shares 40 sessions, so a third of its reads wait for an earlier write of their session. The reads' p99 is then about the writes' p95.
A connection now tells its proposer of each such read. While they outweigh the writes, the proposer leaves no gap, and a node with one loop shortens its turns.

| `kestrel.json --protocol zookeeper`, 50,000 | cores | reads' p99, ms | writes' p50 |
| --- | --- | --- | --- |
| with only the change above | 2.6 | 8.3 | 6.0 |
| no gap at the proposers | 3.5, 3.0 | 5.2, 4.7 | 3.5, 3.8 |
| a gap of 0.5 ms there | 2.9 | 4.7 | 3.9 |
| no gap, and 0.5 ms at the sequencer, not 1 | 3.4 | 4.6 | 3.5 |
| no gap, and a lone loop's turns of 0.2 ms | 3.4 | 4.1 | 3.0 |
| **as kept**, with turns of 0.15 ms | 3.5 | 4.7 | 3.0 |

The first design only shrank the stretch. On an idle machine with a disk, at 55,000, it had p99s of 8.2, 6.1 and 7.5 ms, against 7.6, 7.3 and 7.2.

**`seek` did not get that far.** On the idle machine d158f275 stopped at 15,000, with p99s of 5.2 to 6.0 ms between there and 20,000. We think that too few reads wait at those rates
to outnumber the writes. So each now counts twice, **which was not timed**. By estimate, a greater weight would also hurry the followers of the plain Kestrel mix, from about 400,000 on.

## Not done
A flood of ZooKeeper sets still has [the fair queue's pace](one-fair-queue.md), and was not timed again.
