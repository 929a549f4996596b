# Handshakes and the HTTP port

*2027-01-01.* Code: `base/tls/src/handshakes`, and `stratum/node/src/{shared_pages,tree}.rs`.

## The problem

An independent check held up bystanders by ways that no budget saw. These are single runs with five nodes on a busy machine.
"Before" is that check's.

| the client | longest wait before, ms | after | growth before, MB | after |
| --- | --- | --- | --- | --- |
| 5,000 ClientHellos, with no certificate | 2,000 to 2,600 | 50 | | 85 |
| 5,000 unfinished hellos of 60 KB | | 32 | 384 | 60 |
| one look at the tree, of 1,000 long names | 300 to 1,500 | 12 | 390 | 12 |
| 200 looks at 1 MB of data | 1,100 to 1,500 | 13 | | 156 |
| 1,000 connections that ask for `/metrics` | 900 to 1,500 | 10 | | 3 |
| 12,000 honest clients that connect at once | 5,450 (our run) | 99 | 214 | 170 |

## Handshakes

They are bounded in the node's network, so every port has it, the peers' too. The options were reasoned, and only the last was built.

| option | verdict |
| --- | --- |
| a semaphore | callers who stall hold every place until they time out |
| a limit for each address | thousands of honest clients may share one |
| a task on another event loop | the socket must move back, and the order is first come, first served |
| **poll them on other threads, in an order of our own, and drop some when full** | chosen |

Ports and addresses take turns. Within one, handshakes that were answered go first, and then the latest to be woken. A hello takes
about 0.5 ms, so in order of arrival a newcomer would wait for seconds behind a burst.

What is dropped is of the address that holds most, at random, sparing the latest. Dropping the oldest would let a storm of slow
clients thrash, each retry dropping the next to finish.

With the cryptography moved, such a flood at the peers' port still held bystanders for 240 to 1,000 ms, since accepting is on the
protocols' thread. A port now yields after 16 connections, and the table of files is grown at the start. Together they made it 40 to 130.

**What is left.** A hello does not show who is honest. While a flood of 10,000 a second kept all four threads busy, newcomers from
the flood's own address took 14 ms at the median, and one in ten was not in within 3 s. We guessed that ordering by wake, and not by
arrival, would mend that. It did not.

## Pages

A cache would show a stale status just after a change. So callers share the next computation to begin, and a route rests for as
long as each took. An administrator's changes still run on the protocols' thread, where the simulation tests them.

## The tree

A page ends at 256 KB of names, so no look is too large, and trying another replica costs little. A client has two under way.
Checking for room after making the JSON was not enough: the refused pages of 6 MB took the node to 272 MB. It is now measured first.
