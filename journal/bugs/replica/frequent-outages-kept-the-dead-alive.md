# Frequent failovers kept a dead lease alive for ever

Found by the customer's list. **It is open: the fix below was undone.** Its code is in 8a9af3e2.

## How it showed
A replica failed twice in each 24 s. A dead holder's lease of 20 s never ended, and Patroni did not fail over.

## Cause
Renewals stay out of the log, so a new expiry leader gives every watch its whole timeout. So does each outage.

## The fix that was tried
From format 9 on, if the last two outages were closer than a watch's timeout, and it has been silent since, the leader marks it in the log, and logs how long the log has served from then on.
After the next outage it has what is left, and at least 4 s. A renewal of a marked watch is confirmed, and its ping answered, only after an entry has removed the mark.

| option, reasoned | why not |
| --- | --- |
| Count the silence in memory | The last leader may have confirmed a renewal in its last instant, so each new one must still give a whole timeout. |
| Mark at half of the timeout | With failovers closer than that, nothing is ever marked. |
| Mark after every failover | 60,000 live sessions would be written twice, at the worst time. |
| Go by the log's wall clock | An outage would count as silence. |

## Cost
After the second of two close outages, each watch that is silent for two seconds is written twice, in entries of 1,024. While any is marked, the leader adds an entry every two seconds, and then ever more seldom.

## Why it was undone
An independent tester (a model) broke it twice within ten minutes.

- **It ended live sessions.** Only a gateway's pongs waited for the mark's removal. An answer to a call did not, nor did the pong of a replica that serves its own clients. If that node then died, its renewal was lost, and the old silence still counted.
  A session of 40 s ended 34 s after an answer, or after 18 s for a client that spoke less often. That is worse than the old bug.
- **It did not end all dead ones.** A replica reports its own renewals to each new expiry leader, however old they are. When it was next silent for a second, the leader renewed them all, which removed their marks.

The wrong guess was that only a pong tells a client that it is alive. Every answer does. A right fix must hold back each answer to a marked session, on the path of every call, and must age the renewals that are made up for.
It would still end nothing while outages are under five seconds apart, since a client needs that long to find a node.

## Tests
`dead_session_outlasts_failovers_and_pauses` is expected to fail. `zk_session_lasts_from_an_answer` failed with the fix, and guards the next attempt.
