# `NotBeforeItsTime`, once a row names the latest end of its life

See [the bug](../bugs/replica/lives-counted-from-the-earliest.md). The mirrors of the simulation `tables` required that an expiry's time be no earlier than the end that the row named.
That end was the write's time plus its time to live. It is now the latest time plus that, and a life that began in doubt is still cut back.

An expiry before the named end now passes only if both of these hold:
- Some poll of that run found that the clocks disagreed.
- The expiry is at least a second later than the write's time plus its time to live. The writers record each time to live, and the feed gives the write's time.

In two cases it knows less. For a write that was never acknowledged, it allows the time to live of any such write to that row.
If no mirror saw the write, it counts from the last earlier change in that partition that one saw.
All other rows are held to their named end, which is no earlier than before. The workload, the faults and the seeds are unchanged,
and so is `rows_last_their_true_time_whatever_a_minority_of_clocks_does`, which judges by the true time.

## The second reading
A second reader (a model) found the first replacement right, but weaker than it had to be in two ways. Both are mended. The mended check has had no second reader.
- For a write that no mirror saw, any early expiry passed after one disagreement anywhere in the run. It now has the bound above.
- For a seen write, it did not ask for the extra second, which `put_off` never cuts.

The reader also asked to forbid unseen writes where retention is unlimited. But a mirror that starts over may be sent an expiry before a slower one is sent the write.
So they are forbidden to the mirror that has seen everything. With unlimited retention the first mirror always has, and it judges every expiry before the run ends.

Only `tables` uses the check. Its seeds 0 to 1931 pass, of which CI runs the first 43. A build with counters judged 3,195 early expiries in them, 32 of them of unseen writes.
The closest of an acknowledged write came 18 ms after its bound. No partition's time was seen to go back, which the bound for unseen writes relies on.
