# A removed client kept its ZooKeeper session by saying hello

Found by the customer's list: `zk_removed_user_keeps_lock`.

## How it showed
With `passwords_replace_certificates`, a client that had no right left resumed its session once a second, never logged in, and kept its lock.

## Cause
The protocol answers a hello before SASL begins, and we resumed and renewed the session in order to answer.

## Fix
A resume without a certificate is answered from a linearizable read. The login then runs on the bare socket, and only after it is the session moved and renewed.
Its last reply waits for that. If the session has ended meanwhile, the connection is closed, and the next hello is told so.

## Cost
Such a resume takes a read more, and its session can expire between the welcome and the login. A full node no longer renews the session of a caller without a certificate.

## Tests
The script.
