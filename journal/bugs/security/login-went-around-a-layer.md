# A client that logged in by password went around a layer's policy

Found by an independent tester (a model): `password_goes_around_layer`, which is its test.

## Cause
A proposal's `sender` was the name of the connection's account, which stays an address after a login. Only the built-in quotas took the user's name.

## Fix
The sender is the name whose rights the call has. At etcd's port that is the token's user, and at ZooKeeper's the certificate's name, or else the user of SASL. A gateway of etcd gives the replica the user as the write's payer, so no message changes.

## Cost
Two small allocations for an etcd call with a token. At the replica, a user's writes through gateways take turns as one client, as those of a certificate do.
