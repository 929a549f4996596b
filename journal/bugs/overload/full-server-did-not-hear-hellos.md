# A server that was short of files or memory let sessions expire

Found by the customer's list: `zk_full_server_lets_session_expire` and `short_of_files_expires_sessions`.

## How it showed
Clients of a dead node kept trying full servers, and lost their locks.

## Cause
Only the port's own limit let a hello be read. Every other quota closed the connection unread.

## Fix
There is one kind of quota. Beyond any, the ZooKeeper port reads the hello, renews the session and closes. Such connections are at most a 128th of the port's limit,
and are not charged as lasting memory, or they would have the others evicted.

The author found the same at a relay. One that cannot relay a ZooKeeper client now sends its hello to a replica as a message, which takes no file and no port.

## Cost
Those few files, for up to 10 s if the caller is silent.

## Tests
Both scripts, and `zk_full_relay_lets_session_expire`.
