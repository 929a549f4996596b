# A replica that woke from a pause threw clients off their new connections

Found by its author, when a test that abandoned hellos renew nothing passed on a build that should have failed it.

## How it showed
Without TLS, 4 of 100 clients that had given up at a paused replica, and resumed elsewhere, were disconnected when it woke. That is the control of `zk_woken_relay_takes_session`.

## Cause
A frontend drops a hello if the client's close is there too. Tokio 1.55 takes a socket that it has just accepted for readable, without an event from the kernel. After a short read it waits for one.
So the close was seen only a turn after the hello had been proposed. The first guess, that the hello and the close had come in two packets, was wrong.

## Fix
An accepted socket is registered anew, so its first read follows an event, which tells of a close too.

## Cost
Two more system calls and one turn of the loop for each connection.

## Test
`zk_abandoned_hello_takes_session`.
