# A test kit that needs no model

**The problem.** The whole-stack simulation asked a database to play registers: turn a numbered write into a command, read
a register back, and keep receipts. The table could. A queue has no registers, and the receipts test commands that exist
only for the test. We wanted to ask for nothing but a generator of commands.

**Options.**
- *A sequential model from the author, and a search for an order*, as Porcupine does. It checks meaning too, but the model
  is the database written twice, and the search is exponential in the calls of unknown outcome, of which faults make many.
- *Replay the log on a fresh replica at the end.* The log is trimmed by then.
- *A witness layer just below the database.* It numbers commands as they are applied, and reports each one's answer and a
  digest of its writes to the test. The database is its own model, the replicas supply the order, and each check is one
  comparison. Chosen. It cannot tell that every replica gives the same wrong answer, and it does not look at events.

Timers and expiries start below the witness, so it also compares a digest of the database's rows after each run of entries.

**Does it catch anything?** Each of five flawed databases fails all of its four seeds: an answer from the machine's clock,
a row in a hash table's order, a count kept in memory, a timer that reads the clock, and a panic. With the work queue and
24 seeds, two [traps](planted-traps.md) in the platform were caught too: a session that forgets its answers (14 seeds), and
a follower that outruns the leaseholder (2 seeds, as a stale read). The first was reported as "the database is not
deterministic", which would have sent its author looking in the wrong place. The kit now says that the layers differ.

The table, the namespace, kv and the queue all passed at the first try. Their own workloads stay, since those go through the
frontends and check meaning. The kit shares its retry loop with them, and moving that left every seed's fingerprint as it was.
