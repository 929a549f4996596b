# Floods on one port delay reads on another

Found by its author, in [the floods of the fair queue](../../decisions/speed/one-fair-queue.md#not-solved). **Both are [mended](../../decisions/speed/herds-and-floods.md).** A second reader (a model) wrote the scripts.

## How they show
At c6f276d1, on three cores of a busy machine:

| script | what it saw | its control |
| --- | --- | --- |
| `puts_delay_zk_reads` | About 125,000 puts a second were done. In three runs of three, reads at two followers took 1 to 2 s. At the other two, a read waited for 15 s and then lost its connection. | With 1,000 puts a second, it passes. |
| `zk_reads_starve_table_gets` | Beside 500 flooding sessions, 0 to 1,600 of 5,000 gets a second were done. 37,555 failed, and the rest took up to 8.9 s. | Beside five such sessions, gets took 10 ms. |

With three nodes, of which two shared a core, the slowest read took 0.95 s. So the first script has five, of which four share one.

## Cause
Not traced. Only the proposing replica paces writes, and a node's loops take turns by connection.
