# Searches

Reviews, audits and hunts for bugs: what each tried, and what it found.

- [The second review, and the audit repeated](second-review.md)
- [The third audit](third-audit.md)
- [The search for costly inputs](costly-inputs.md)
- [The fourth audit](fourth-audit.md)
- [What one client cost on the serving path](costs-on-the-serving-path.md)
- [Bytes in flight](bytes-in-flight.md)
- [What was suspected](suspicions.md)
- [The last search above the log](last-search-above-the-log.md)
- [A second search above the log](second-search-above-the-log.md)
- [The last search of operations](last-search-of-operations.md)
- [Two stalls that the searches saw](two-stalls.md)
- [Five failures on an overloaded machine](five-failures-under-overload.md)
- [Attacking backups and restores](attacking-backups.md)
- [Random scenes against the MetaStore and the log](attacking-the-meta-store.md)
- [An attack on the refusals of `recover`](attacking-ordinary-recoveries.md)
- [Random disasters, and recoveries that are cut short](disasters.md)
- [A review of pipelined ZooKeeper sessions](pipelined-sessions.md)
- [A review of the loop, thrifty rounds and the read round](the-loop-and-the-read-round.md)
- [A review of the table of rows, and of paged lists](the-table-of-rows.md)
- [A review of instances, jobs, queues and placement](instances-jobs-and-queues.md)
- [Thirty rows that a scene of `recover` missed](thirty-missing-rows.md)
- [Bugs that were found after a3b352b3](open-bugs-after-a3b352b3.md)
- [The drafts of the fixes of format 4](unfinished-fixes.md)
- [What testers found in and around the fixes of format 4](tries-at-the-fixes-of-format-4.md)
- [Losses and waits that take more than the covered faults, and stay](losses-past-the-covered-faults.md)
- [What is left open of time and backups](time-and-backups-left-open.md)
- [What testers found in and around the fixes of format 5](tries-at-the-fixes-of-format-5.md)
- [What the last checks of format 6 left open](tries-at-the-fixes-of-format-6.md)
- [Rare failures of the backups' simulation and of `hang-fill`](backup-seeds-and-hang-fill.md)
- [Three leads about backups and time in 0.8.0](leads-about-backups-in-0.8.0.md)
- [The customer's leads about clients of 0.8.0](leads-about-clients.md)
- [Three leads of the customer's list on rights and losses](leads-on-rights-and-losses.md)
- [What independent testers found in 0.8.0, and in its fixes](testers-of-090.md)
