# A reader learnt who holds a hidden node, and from where

Found by the customer's list: `zk_reader_sees_past_acls`.

## How it showed
`exists` gave the `Stat` of a node that its caller may not read, and `cons` the address of that node's session.

## Cause
`exists` followed Debian's ZooKeeper 3.8.0. Since ZOOKEEPER-2590, `FinalRequestProcessor` checks the right to read, with or without a watch.
`cons` and `stat` asked only for the right to connect. ZooKeeper has both off by default.

## Fix
`exists` always checks, also when it is parked behind a write. The two words list clients only to one who has `admin` on the namespace.

## Cost
A program that calls `exists` without the right to read now gets `NoAuth`. The changelog says what to do.

## Tests
`zk_reader_sees_past_acls`, and the comparison with a real ZooKeeper.
