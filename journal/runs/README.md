# Past runs

Measurements and checks of earlier builds. [The benchmarks](../../docs/benchmarks.md) have today's.

- [Every benchmark up to a142a9c6](benchmarks-up-to-a142a9c6.md), with what each fix cost, and the runs on separate machines
- [The promises as checked at a142a9c6](promises-at-a142a9c6.md)
- [The promises as checked at dec4af5b](promises-at-dec4af5b.md), and in part on three later commits
- [The promises as checked while the data path changed](promises-while-the-data-path-changed.md)
- [The main figure at 2954ce33](main-figure-at-2954ce33.md), in turn with a142a9c6
- [Reproductions and seeds at 2954ce33](checks-at-2954ce33.md)
- [The main figure at 7116dfb4](main-figure-at-7116dfb4.md), in turn with a142a9c6
- [The main figure at 91d6ee70](main-figure-at-91d6ee70.md)
- [The promises at 6c36c60d and 91d6ee70](promises-at-91d6ee70.md)
- [What the fixes of format 4 cost](cost-of-the-fixes-of-format-4.md)
- [Kestrel's whole load on 400 servers](four-hundred-servers.md), on a branch from a3b352b3
- [The promises at e48733ea](promises-at-e48733ea.md)
- [What the fixes of format 5 cost](cost-of-the-fixes-of-format-5.md)
- [2,000 disasters at e739189d](disasters-at-e739189d.md)
- [The promises at 19faeba8](promises-at-19faeba8.md)
- [New seeds at 19faeba8](seeds-at-19faeba8.md)
- [What the fixes of format 6 cost](cost-of-the-fixes-of-format-6.md)
- [What the fixes of format 7 cost](cost-of-the-fixes-of-format-7.md)
- [The promises at c6f276d1](promises-at-c6f276d1.md)
- [The promises under load, at c0048f6c and 136dcfb3](promises-at-136dcfb3.md)
- [The main job and a thousand nodes at 64851bdd](main-job-and-a-thousand-nodes-at-64851bdd.md), the first in turn with 97c10ed1
- [Where the time goes on 400 servers](where-the-time-goes-on-400-servers.md), at 59003223
- [The promises under heavy load, after 59003223](promises-under-heavy-load-after-59003223.md)
- [400 servers with gateways](four-hundred-servers-with-gateways.md), at 753d9c29, 3b4fd97f and 882d1703
- [400 servers with cheaper rounds](four-hundred-servers-with-cheaper-rounds.md)
- [Calls a core after the new rounds](after-the-new-rounds.md), at 9a4144ca, in turn with 97c10ed1
- [The namespace's floors through gateways](sessions-at-e7ad1221.md), at e7ad1221
- [The floors of large clusters](large-clusters-at-15c0033b.md), at 15c0033b
- [The floors of speed, plain and guided](floors-at-afa70e52.md), at afa70e52, in turn with 97c10ed1
- [The promises, checked by the witness](promises-by-the-witness.md), under heavy load
- [Benchmarks of builds before e705ede9](benchmarks-before-e705ede9.md)
- [The floors of speed at e705ede9](floors-at-e705ede9.md), plain and guided, in turn with 97c10ed1
- [Catching up, a table's restore and a flood's neighbour](floods-and-a-restore-at-9a19a819.md), at 9a19a819
- [The other goals](other-goals.md), each with its command and its last run
- [Overlapping faults](overlapping-faults-at-06c95cc3.md), at 06c95cc3
- [What the fixes of 0.9.0 cost](cost-of-the-fixes-at-32b88dd0.md), at 32b88dd0, with a backup running
- [The floors of speed at bdce6c25](floors-at-bdce6c25.md), plain and guided, in turn with 06c95cc3
