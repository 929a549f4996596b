# A write under a stale token took effect, in two ways

**Found by** the customer's list.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A transaction with two fences for one partition was sent with only the last. | The Rust client kept the fence in a part's table, which each later write replaced. | It keeps its steps, and makes parts of them when it is sent, as Go and Python do. A second fence is invalid. | `transaction_drops_one_of_two_fences`, and `transactions.txt` |
| Inside a second `ns lock`, `--fence` for the first lock got the second's token. | The environment had one token, with no name. | `STRATUM_FENCING_TOKENS` has each enclosing lock's, by its path. | `inner_lock_lends_its_token` |

The guide to layers calls a lock `deploy`, which is no path. So such a name still gets the token if there is only one lock.
