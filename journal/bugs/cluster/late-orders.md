# A node that woke obeyed an old order

Found by independent testers (models), in four shapes. The customer's list had it as a lead.

## How it showed
A node was paused with an order in its socket. The sender gave up on it, and another node did the work. The operator then ordered the opposite, and that succeeded too.
The first node woke, and obeyed. A log went back onto an etcd that was then retired, with 20 of 20 acknowledged entries. Another went back onto drained nodes.
Fencing went off, and leases came on.

## Cause
`delegate` passes an order from node to node, as if it were safe to repeat. It is, but only while nothing comes between. Orders named no state that they were meant for.

## Fix
Each names one, and the check is in the same step as the change.
- A change of a log names the segment that it replaces. Each change that succeeds ends that segment. The sender reads the chain again if a failover came first.
  A move reads the chain *before* it checks that it is still wanted, so a controller that is paused between the two is void too.
- A switch of a layer names its turn, which the sender asks a replica for. `apply` takes one switch for each turn. A second one succeeds only if it asks for what already holds.

Both wait for format 4, since older nodes cannot read the fields.

## Options not taken
- *A deadline in the order.* A node can be paused just after it has checked one.
- *Asking the sender whether it still waits.* The same.
- *A position of the log as the turn.* It would save no call, and a restored shard's positions need not be above those in its rows.

## Cost, and what is left
One more read of the MetaStore for each ordered seal, and one more call for each switch. A command that *failed* may still take effect later, if nothing else was done since.

## Tests
`late_order_switches_log_back`, `late_order_returns_log_to_drained`, `late_order_switches_leases_on` and `late_order_undoes_layer_switch`.
