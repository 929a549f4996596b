# The customer's leads about clients of 0.8.0

Each had been seen once, or only read. [The fixes](../bugs/clients/small-untruths.md) have the tests.

| lead | a bug? | why |
| --- | --- | --- |
| A retry was answered "applied" at a table that was dropped and made again, and no node had the row. | No | It is the first try's answer, as promise 4 says, and the row went with the drop. A node that has not heard of the drop asks the old table's shard. In 40 drops on 0.8.0, 787 retries got that very answer, 629 were refused as expired and 40 found no table. None took effect in the new table. |
| An answer of over 4 MiB evicts itself, and its session's lower requests. | No | It repeats: a transaction that returned 5.4 MB was refused as expired at its retry, and so were two lower requests, one of which had never been sent. Nothing took effect twice, and nothing false was said. Promise 4 keeps 4 MiB a session, and two answers of 3 MiB do the same. A library then opens a new session, and only a write in doubt ends as unknown. |
| Python's `ttl=0` deletes at once. | No | Python and Rust say "never" with `None`, and take zero for a time that is up, which is what a computed TTL needs. Go and Java have only zero for that. Python's page did not say so, and now does. |
| `table watch --after ''` skips the rows. | Yes | An unset variable gave a copy that lacked them. |
| Python's `create_index` raises `Unavailable` after it has made the index. | Yes | That says that nothing changed. The other clients wait in a call of its own. |
| A transaction with tables of two clients goes wholly to the first one's cluster. | Yes | Another cluster got the write, in all four clients. It is invalid now, as `transactions.txt` checks. |
| With `--if-absent`, the earlier of two lines wins across chunks. | Yes | The later won within one. |
| grpc-java makes RESOURCE_EXHAUSTED of a transport's failure. | Yes | So do the other libraries. It reached changes of tables in all four clients, and every write in Python, which has no pipeline. |
