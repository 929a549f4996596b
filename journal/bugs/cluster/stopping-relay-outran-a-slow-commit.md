# A stopping relay did not wait for a slow commit

**Found by** its author, after `etcd_relay_drops_answers_on_sigterm` had failed once on a busy machine, with 6 of 16 answers lost.

## Cause
The relay closed after a fixed 750 ms, so a write whose commit took longer lost its answer. That was our guess at the failure, which proved to have [another cause](goaway-overtook-answers.md).

## Fix
Once a replica has said that it will close the connections, the relay waits for that until 3 s after the last request that it passed on. That is as long as a call may take.
A replica of an earlier release never closes them, and its clients' pings would go unheard meanwhile. So it still gets only 850 ms.

## Cost
A client that ignores GOAWAY can hold the stop up for 3.3 s, and waits that long to learn that its last requests failed.

## Test
`stopping_relay_outruns_slow_commit`.
