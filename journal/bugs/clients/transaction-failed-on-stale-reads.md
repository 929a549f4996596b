# `transaction` gave results that no serial order gives

**Found by** the customer's list. Each client had its own copy of the rules, and their shared suite had no transaction.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| Stale reads ended as "invalid" or "no such table". | Only a failed condition made the client check its reads. | Every definite failure does. A read whose table is gone has changed. | `stale_transaction_fails_as_invalid` |
| Torn reads escaped as an `AssertionError`. | Java caught only `RuntimeException`. | It catches all. Panics in Go and Rust had the same flaw. | `java_transaction_throws_from_torn_reads` |
| Python and Go stored what the caller's map held later. | They encoded at the commit, and lent out their own copy of a row. | Values are copied both ways. | `transaction_writes_later_values` |
| A condition failed in a state that never was. | See below. | See below. | `transaction_fails_on_state_that_never_was` |

Writing the rules down showed one more. A get that fails is an observation, so "one get is from one instant" was false of a body that had met a missing table.
[`transactions.txt`](../../../stratum/tests/processes/clients/transactions.txt) now has the rules, and all four clients must send the same calls for each story.

## Rows that are absent
A later part is rejected before the first is checked. The client then checks its reads again. For a row that exists, that proves that it held all along, since a version never returns.
But a row can be absent, present at the failure, and absent again.

| option | why not |
| --- | --- |
| the client runs again whenever it has read an absent row | A true failure would never be told. |
| the client checks again, with the failing row's version too | A busy row never keeps its version, an overflow names no row, and it is four copies of the code. |
| the client sends it again with the failing part first | Two parts that both fail would take turns for ever. |
| a rejected part holds its place too, until all have answered | Every conflict would wait for all parts, and it changes the modelled protocol. |
| **the coordinator holds the checks of absence, and tries the rejected part again** | Chosen. It uses only Prepares that end in an abort, and mends the clients of 0.8.0 too. |

If the part is then accepted, the attempt begins again. A resolver could end the intents early, so the Decide of such a rejection is refused if it is late, like that of a commit. That needs format 9.
It costs two more commits, and holds the first part too, but only when a part fails while another checks for absence. At first a stale version was told at once, which was [a bug](own-check-taken-for-the-librarys.md).

Under kills, pauses and splits, 1,239 such transactions failed over HTTP, and each named the check of absence. On 0.8.0 all 909 named the later part. The model of transactions does not have this step.

## What is left
A failure that no part's rows decide, such as a missing table, is still confirmed by the client's second check alone. To be wrong it needs a row to come and go, and a table to be dropped and made, between two calls.
