# A full server hung up during a login, and kazoo gave up

Found by an independent tester (a model).

## How it showed
A kazoo client with a password lost its node, tried a full server, and never tried the third. Its lock went after 12 s.

## Cause
[A full server had begun to offer a login](full-server-expired-a-password-client.md), and dropped the socket with the last answer unsent. kazoo takes any hang-up during SASL for a wrong password.
The same came of a newer caller that took the surplus connection's place, and of a node that was cut off just after a login.

## Fix
What a greeting owes is sent before the connection ends, for whatever reason. A surplus connection that begins to log in keeps its place, and newer callers are turned away before their welcome.

## What is left
A node that dies during a login still ends such a client, as ZooKeeper does. So does one that fills up just then, since a stranger with an ordinary place must give way.

## Cost
A slow login holds one of the few surplus places for up to 10 s.

## Tests
`zk_full_server_ends_kazoo`, which speaks the protocol itself. The first case was also run with kazoo.
