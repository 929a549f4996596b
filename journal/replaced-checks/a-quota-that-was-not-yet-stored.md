# A gateway was restarted before its quota's count was stored

`quota_holds_at_gateways` failed once on a loaded machine: after the gateway's restart, a create got into a full namespace.

The script restarted it as soon as writes were refused. But until a count has been stored and told to the nodes, a second or two after it is made, writes are only paced, and ZooKeeper's
code for that is the same. So the restart could come before any node knew the namespace to be full. That cause is from reading: 18 more runs on two crowded cores all passed.

It now also waits until etcd's refusal says that the space is used up. Both databases are counted in one pass, and stored before they are told. Its checks are unchanged.

## Checked independently
A model that did not write the change found it as strict: it only adds a condition to the wait before the restart. The cause is still unconfirmed.
