# `NotBeforeItsTime`, once a row names the latest end of its life

See [the bug](../bugs/replica/lives-counted-from-the-earliest.md). The mirrors of the simulation `tables` required that an expiry's time be no earlier than the end that the row named.
That end was the write's time plus its time to live. It is now the latest time plus that, and a life that began in doubt is still cut back.

An expiry before the named end now passes only if all of these hold:
- Some poll of that run found that the clocks disagreed.
- The row names an end over a second later than its write's time plus its time to live.
- The expiry is no earlier than that sum, which is the old condition. The writers record each time to live, and the feed gives the write's time.

In two cases it knows less. For a write that was never acknowledged, it allows the time to live of any such write to that row.
If no mirror saw the write, only the first condition applies. That takes a feed with a short retention, as in a third of the seeds.
All other rows are held to their named end, which is no earlier than before. The workload, the faults and the seeds are unchanged,
and so is `rows_last_their_true_time_whatever_a_minority_of_clocks_does`, which judges by the true time.
