# A compaction ended an election's observer

Found by the customer's list: `etcd_observer_ended_by_compaction`.

## How it showed
A leader proclaimed, another key was written, and the history was compacted at once. An observer that had heard all earlier values was ended within some hundred rounds.

## Cause
The observer used its event only for the revision, and read the election again there.

## Fix
A leader's new value is taken from the event, as in etcd. A change of leader is still read at its revision, and if that is compacted, at the newest, where etcd always reads it.

## Cost
An observer can pass over a leader whose whole term was compacted before it looked.

## Tests
The script.
