# With a log on etcd and most replicas dead, writes bore the time of the deaths

Found by an independent tester (a model): `log_on_etcd_stops_writes_time`, which is its test.

## How it showed
Twelve seconds after three of five replicas died, a write's time in the feed was twelve seconds old. No time to live ended early.

## Cause
A log with fewer than three servers of its own has its replicas' clocks polled. If most of those were silent, the poll kept its last reading and dated it anew, since the log might still work.

## Fix
Such a poll has failed, as one of the log's servers would have. A log that has no native segment left counts its replicas as its servers. To go by the survivors' clocks would keep the shard writable, but a minority of clocks could then end lifetimes early.

The first version deleted the state "set, but not known" altogether. But the tests' log names no servers and works whatever is cut, and a test of renewals writes through a replica that reaches no other.
So the state stays for a log that names no servers, which no cluster has.

## Cost
A shard whose log is local or on etcd takes no writes while most of its replicas are down. One on etcd did so already, until its last native segment was trimmed.
