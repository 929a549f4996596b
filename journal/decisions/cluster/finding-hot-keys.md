# Finding hot keys from a sample

It was first built in ec261224, and the figures are of that code unless they say otherwise.

**The problem.** One client sent 90% of its calls to one key, and nothing named either. There were no figures for a table, no history in the
console, and no record of who had changed what. All of that, with [quotas](quotas.md), was to cost the main job under 2%.

## One sample for everything

| option | why not |
| --- | --- |
| Exact counters for each table and client, and a Space-Saving sketch of keys | Each get would look up two names, write shared memory and read the clock twice. A sketch also loses a key's client and latency. Not built. |
| One call in 64 | It shows nothing on a quiet cluster, and its cost grows with a flood. The namespace timed its requests so, and that is deleted. |
| **One call in N, with N chosen each second to give 1,000** | |

A call that is not drawn costs a multiplication and a load. Each node keeps five seconds of whole samples, and groups them only when someone asks.
In a surge N doubles after every hundred samples, so a jump from nothing to five million calls keeps under 3,000. Each database has its own N.
The draw is random, since a pipeline's calls repeat in patterns that a counter could lock onto.

The first idea was to name the key in `Query` and `Database`, and count inside `read` and `propose`. That counts the wrong thing: ZooKeeper's reads never
pass there, one etcd lock makes many, and a lease's renewal may read, which a quota must never refuse. So a frontend says what a call is, in one line, and the serving path does the rest.
A database that says nothing is still counted in `read` and `propose`, with no key.

**Who sees a key.** A grant is not enough. A path's name can be hidden by an ancestor's ACL, and without TLS the HTTP port gives everyone every right although etcd's
port wants a password. So the node that answers checks both, and hides the key if it cannot tell within a second.

## In a browser

Chromium showed the Top page of one of five nodes, under Kestrel's mix at 150,000 ops/s (60ff12bb). Then a client at another node and address began
20,000 calls a second, 90% of them to one path. In three tries, the page listed the path with that client after 2.2, 2.8 and 1.2 s, and had it first after
4.3, 4.8 and 5.3 s. It settled at 18,200 a second, for a true 18,000.

After the port, a flood of 300 puts of 100 KB a second was the page's first row after 2.4 and 2.7 s, with its table, key and client.

## The cost

After the port, functions of `metering` and `usage` had 0.22% of the samples of three nodes at 20,000 ops/s, with a quota on another client. That was one profile of five seconds,
in a build with `opt-level = 1`, and it misses what was inlined. The rest of this section is from before.

Shares of the servers' CPU in a profile, under Kestrel's mix at 150,000 ops/s on five nodes. They count our own functions and threads, and so miss
what those spend in the allocator and the clock, and whatever was inlined.

| | in calls | counting space, and answering `top` | all |
| --- | --- | --- | --- |
| no quota, and nobody looking | 0.12% | 0 | 0.12% |
| every call under two rates, 630 MB under a quota of space, `top` every 2 s; counting with a twentieth of a thread (60ff12bb) | 0.75% | 2.2% | 3.0% |
| the same, with a fiftieth | 0.83% | 1.2% | 2.0% |

The second column does not grow with the load, so at the peak of 390,000 the last row should be about 1.5%. Nearly half of the first column is the bucket's lock.

Alternating runs at 390,000 on 32 cores, of a3b352b3 against the middle row, took 9.77, 8.39 and 9.00 cores before, and 8.51, 9.23 and 8.51 after.
The host withheld 33 to 184 s of CPU in each, and none met the p99, so they cannot show a difference of 2% either way.
