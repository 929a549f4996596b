# A profile-guided build

*2027-01-10.* Code: `scripts/build-guided` and `stratum/node/src/profile.rs`. It follows [a first try](guided-by-a-profile.md), which showed no gain.

The profile of the main job is flat, and most code runs with cold caches. So what pays is to inline and to pack all that is hot, which only the compiler can do.

## The decision
One command builds a program that counts, trains it, and builds again with thin link-time optimization. Both builds link the plain build's RocksDB. No profile is committed, so none goes stale.

- **Training** is one cluster of seven nodes, so that two are gateways. It has seven of the referee's workloads, etcd's port, and unary calls. The three that the benchmarks judge are left out, though some of the seven have Kestrel's mix of calls.
- **Code that never ran is left out of the profile.** It would be taken for cold, and failovers, TLS and transactions would be built small and slow.
- **It runs on any x86-64.** `RUSTFLAGS=-Ctarget-cpu=x86-64-v3` is passed on, and was not timed.

## Getting the counts out
| way | outcome |
| --- | --- |
| LLVM's exit handler | A node leaves by `_exit`, so the first try had only the launcher's counts. |
| LLVM's continuous mode (68b675ce) | It cannot profile values, and so gives up the promotion of indirect calls, of which the layers have many. |
| **The counting build writes them as it stops** | One call, which a plain build does not have. |

The third first failed as the first had, in silence: the referee *kills* a cluster that it has started. Only the number of files showed it. The script now starts and stops the cluster itself.

**Then the compiler ignored the counts, in silence too.** Only the second build had link-time optimization, and Cargo hashes that setting into every function's name. The program was 9% cheaper all the same, which we first took for the profile's gain.
A missing section of hot code gave it away, and the script now fails without one.

The training also leaves out the referee's closing comparison of replicas. With eight loads in one cluster it took over its 30 s on a crowded machine, with a plain build too, and it would have been much of the profile.

## The gain
`kestrel.json` at 150,000, on five nearly full cores of a crowded machine, in turn. Each figure is the median of three phases of 2 s. The third build is that failure, so it shows what thin link-time optimization gains by itself. It had frame pointers.

| | server cores |
| --- | --- |
| 97c10ed1 | 3.33, 3.43, 3.33 |
| 753d9c29, plain | 3.14, 3.46, 3.20 |
| 753d9c29, with that optimization and no profile | 2.89, 3.16, 2.89 |

[On an idle machine](../../runs/floors-at-afa70e52.md) the whole guided build took a fifth less CPU than the plain one: 5.6 cores against 7.1 on the main job, and 3.9 against 5.0 on `many-clients.json`.
