# Edits that a second reader asked for, and that are not made yet

A second reader (a model) compared the tests of 0.9.0 with those of 06c95cc3. It found none deleted, or moved out of CI. These are still looser than they could be:

- **The witness's retries.** `IsOverQuota` is true if any try was refused so, and can excuse a later "invalid". `checkRetries` should look at the last error.
- **The witness's restores of tables** allow a TTL to end 10 s later. The bound should be the restore's measured time.
- **`lone_seed_leads_client_into_other_cluster`** gives every client 8 s to fetch its routes, where the tester's script gave Python one call. Only Java needs that. CI never runs it with `BUSY=1`.
- **The simulation `backups`** begins in format 7 or 9, and passes through 8 only in an upgrade.
- **A test of `table import`** expects "another cluster" where it expected "lacks rows", since the check by samples is gone. Its scene is as strict, but its name still speaks of rows.

Another reader (a model) compared the merged witness with the old one, line by line:

- **The check of etcd's deletions is looser.** A `DeleteRange` with an unknown outcome excuses every deletion that fits it, at any time and any number of times. That can hide a lease that ends early. It should count once, and only after it was sent.
- **No call swaps on a key's observed revision any more**, events in a watch's first response are not checked, and ZooKeeper's large writes are rarer.
- **The Rust client's driver** reports any panic as a failure, so a client's own panic can pass two steps of `transactions.txt`.

It also read a rule that skipped two scripts if their rate of reads was not reached. That rate is the product's, so the rule could hide a stall. It was taken out.
