# Frequent failovers kept a dead lease alive for ever

Found by the customer's list.

## How it showed
A replica failed twice in each 24 s. A dead holder's lease of 20 s never ended, and Patroni did not fail over.

## Cause
Renewals stay out of the log, so a new expiry leader gives every watch its whole timeout. So does each outage.

## Fix
From format 9 on, if the last two outages were closer than a watch's timeout, and it has been silent since, the leader [marks it in the log](../../../replica/layers/src/liveness/silences.rs), and logs how long the log has served from then on.
After the next outage it has what is left, and at least 4 s. A renewal of a marked watch is confirmed, and its ping answered, only after an entry has removed the mark.

| option, reasoned | why not |
| --- | --- |
| Count the silence in memory | The last leader may have confirmed a renewal in its last instant, so each new one must still give a whole timeout. |
| Mark at half of the timeout | With failovers closer than that, nothing is ever marked. |
| Mark after every failover | 60,000 live sessions would be written twice, at the worst time. |
| Go by the log's wall clock | An outage would count as silence. |

## Cost
After the second of two close outages, each watch that is silent for two seconds is written twice, in entries of 1,024. While any is marked, the leader adds an entry every two seconds, and then ever more seldom.

## What is left
Nothing ends while outages are under five seconds apart. A client needs that long to find a node, and `each_failover_of_a_slow_log_grants_a_full_timeout` guards it.

## Tests
`replica/layers/tests/liveness/frequent_outages.rs`. The run with Patroni was not repeated.
