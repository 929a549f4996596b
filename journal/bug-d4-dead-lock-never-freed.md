# D4: a dead client's lock was never freed

## How it showed
`dead_lock_outlives_slow_disks`, with syncs of 0.8 s, and `dead_lock_outlives_crash_loop`, with an expiry leader that restarts every five seconds.

## Cause
Every break of over 0.7 s, and every new term, gave all sessions and leases their whole timeout anew. On slow disks the leader's own trial write
was such a break, each time that something was due. A leader that restarted quickly took the next term itself.

## Fix
- The first break in a client's silence still gives it a full timeout, and so does every outage of over 5 s. A further short break adds only its
  own length. So a client always has a full timeout, after its first break, of time in which it could have been heard.
- The leader goes on confirming renewals during its trial write, which expires nobody. It waits 5 s for a commit and 1.5 s for a barrier, not 1.5 and 0.7.
- With writers on such disks every barrier is slow too, and the replicas deposed one leader after another. Now their patience, and a report's time
  limit, grow with how long reports take and with each term that is soon over, by 6.8 s at most. A leader that is down is replaced as soon as before.
- A replica that finds itself the leader after a restart names another for the next term. That is an ordinary claim, so `apply` is as it was.

## Tests
`a_log_that_commits_slowly_expires_the_silent_and_nobody_else`,
`a_log_whose_barriers_are_slow_too_expires_the_silent_and_nobody_else`,
`brief_spells_that_recur_grant_one_full_timeout_and_then_only_the_time_that_they_took` and
`an_expiry_leader_that_keeps_restarting_passes_its_work_on`. Each also has a live client, and each was seen to fail without the fix.
The older tests are unchanged. The planted bug `23-outage-counts-as-silence` has moved with its line.

On real processes, once, with four writers and fifteen live kazoo sessions of 4 to 10 s: a dead lease of 4 s ended after 8, 12 and 21 s, with syncs
of 0.4, 0.8 and 1.2 s. No live session expired, though from 0.8 s on those of 4 s were disconnected. Before the third point it had not ended after 70 s at 0.8 s.

## Cost
A client that stays silent through two short failovers no longer gets a full timeout after the second. After each break the leader passes over
all watches, and each takes 16 bytes more at most. A restarted leader's term takes one more commit to pass on.
For some seconds after a slow spell, a leader that is up but stuck is replaced later, and meanwhile clients may be sent away.
Nothing expires while commits take over 5 s, or while different nodes keep losing the lead within one timeout.
