# D3: a forgotten connection, and silent name servers

## How it showed
- `idle_connections_dropped`: a firewall forgot an idle data connection, and the next write stopped the shard for 15 minutes.
- `silent_dns_starves_the_disk`: with the name servers silent, dialling dead nodes made every disk seem to hang.

## Cause
Pings take a connection of their own, so nothing watched the others. And each attempt to dial began a look-up, which cannot be
cancelled, on the threads that also write to the disk.

## Fix
- The kernel probes each dialled connection after 5 s of idleness, and fails it once nothing has been taken for 10 s, be it probes or
  data. It is then dialled again, as after any break. That covers the connections to an etcd too.
- A name has one look-up at a time, on a thread of its own. If that takes over 0.3 s, the name's last address is tried, so nodes
  that have met can also connect again without the name servers.

## Tests
Both were seen to fail with their fix taken out.
- `a_connection_is_probed_while_idle_and_given_up_when_nothing_gets_through` only reads the socket's options back, since dropping
  packets takes root. The script shows what they do.
- `silent_name_servers_cost_one_look_up_and_leave_the_last_address`.

## Cost
One empty packet each way in 5 s on an idle connection. A connection whose reader takes nothing at all for 10 s is now broken off.
The first attempts to reach a name that has moved may go to its old address, while the name servers are slow. A name that was never
resolved waits for the look-up under way, even if the name servers have come back since that began.
