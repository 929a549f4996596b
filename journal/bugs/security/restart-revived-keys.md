# A restart revived a revoked key

## How it showed
In the attack on [C3's fix](c3-revoked-keys-work.md). A node that restarted on a missing or older `ca.crl` served the key again, silently.

## Cause
It kept what it had read only in memory.

## Fix
Within a second or so of reading a revocation, a node notes it in the file `revoked` in its data folder. It reads that before it opens any port,
and warns if `ca.crl` has fewer. A disk that is full or hangs delays only the note. A new or wiped node still knows only its `ca.crl`.

## Tests
`a_node_that_restarts_without_its_list_forgets_no_revocation`, seen to fail on the program before the fix.

## Cost
A new file, which e51ed8b ignores. A node does not start if it cannot read it, and says what to do. To take a revocation back, remove it too.

## Attacked
Run: a node was killed eight times about when it noted a revocation, and four times found half a draft. Then it started on a blank folder, and on
one with only `revoked`. It always came back, and refused the key. e51ed8b started beside that file too. Only read: a restore never lists the top of a data folder.

Run again before the release, on three nodes: a revoked key got nothing from the table, etcd and ZooKeeper ports, on open connections or new ones, nor from HTTP. That held
with the list removed, and after a restart.
