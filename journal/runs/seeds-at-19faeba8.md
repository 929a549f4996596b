# New seeds at 19faeba8

*2027-01-09.* Seeds 310000000 to 310001999 ran in eleven of the eighteen simulations. All passed in `meta`, `log`, `disk-errors`, `stack`, `kv` and `instances`. None lost data or answered wrongly.

| simulation | failed | how |
| --- | --- | --- |
| `disasters` | 310001295 | `recover` could not choose a store. A paused attempt had overwritten a later one's era. That is mended. |
| `log-relayed` | 310000184, 310000959, 310001338 | A seal never ended: see below. |
| `splits` | 310001596 | The same. |
| `tables` | nine, from 310000501 | A row outlived its time: see below. |
| `backups` | 310001530 | The backup had a hole of 6 s. |

## A seal that waits for a node that is up
In all four, bits had flipped in one server's log, and the seal then named that server as awaited. In the one that was read further, every machine had also lost power.
By reading `native/seal.rs`: that server alone reports a record which it cannot supply, so the seal discounts its answer, and the others' answers do not settle the end.
Status offers `resume --without`. To end the segment below that record unaided changes a rule of quorums, which must be modelled first. That was not begun.

## Rows that outlive their time
In the two that were read, three or four of the servers' wall clocks had been set hours ahead, each by another amount, and stayed so.
A row that is written while the running clocks disagree lives by the latest of them, until most agree again. Here they never do. That is more than a minority of wrong clocks, but the check has no such exception. It is unchanged.
That reading was wrong: [the cause](../bugs/databases/leap-put-a-row-off.md) was in the product.
