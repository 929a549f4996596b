# A replica that was cut off went on giving pongs

Found by the customer's list: `zk_pongs_outlast_cut_off_replica`.

## How it showed
A session of 30 s ended 24 s after a ping that was answered.

## Cause
The replica answered each ping as it came. The expiry leader makes up for only the first second of a replica's silence.

The model showed a second way. The leader makes up only for the sessions that the lost replica had reported, and just after a move it has reported none.

## Fix
A pong waits until its renewal has counted, unless the replica's reports are less than a second behind. A session's first pong after a move always waits.

## Cost
That first pong takes 0.2 to 0.5 s, and longer during a failover. Between far nodes all pongs wait for their reports.

## Tests
The script, `a_replica_that_is_cut_off_gives_no_pong_that_the_session_does_not_outlast`, and the model's `PongsWhileCutOff` and `FirstPongAtOnce`.
