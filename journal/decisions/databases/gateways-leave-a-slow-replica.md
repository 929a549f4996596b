# Gateways leave a slow replica

## The problem
[On 400 servers](../../runs/four-hundred-servers-with-gateways.md#what-stands-in-the-way) a hypervisor withheld half of one replica's machine. Its eight gateways stayed, while two replicas had none, and 2,443 calls failed with no fault.
A gateway left only a replica that was silent or unfit, or that had over 180,000 calls a second.

`scripts/benchmark sessions 4000 60000 fault=starve others=6 cpu=0.04` shows it on one machine. It stops and continues the busiest follower, 20 times a second.

## The options
Only the last was built.

| option | why not |
| --- | --- |
| The gateway times its calls | Some calls wait for other reasons, as behind a full disk. And a starved gateway would blame one replica after another. |
| The replica looks at its machine's idle and withheld time | That misses a slow network, a slow apply, and a queue behind another client's writes. |
| A slow replica says that it is unfit | If all are slow, as between regions, none has room, and the rules for zones and for load stop working. |
| Each gateway shuns the replicas that it has left | In an overload all would leave together, and end at the last replica while shunning four idle ones. |
| **The replica times itself, and the one that is asked compares and rations** | chosen |

## The rules
- **A sample** is the wait for a core and then a barrier, or the age of the oldest queued call or of the next write if that is more. There are ten a second, and only while the replica has gateways. The median of seven is its delay, so a stall of under a second moves nobody.
- **From 30 ms, gateways ask the others.** One must be three times quicker, by its own samples and by the time that its answer took.
- **No herd.** A replica takes one such gateway a second, and more only up to 15,000 calls a second. The rest go to the next replica, or stay. So an overload spreads.
- **No flapping.** A replica that was left is idle, and looks quick. For a minute it is taken to be as slow as it was, and for five it takes gateways back only as slowly.
- **No cut sessions.** A parting gateway waits a second at most. A replica that works off its backlog meanwhile has its window of writes full when that second ends, and those clients lose their answers.
  So a slow one drops its queued reads and unsent writes, and finishes only what is in the log. The gateway sends the rest again, as after a death.

The numbers are reasoned, and not tuned.

## Figures
Eleven nodes and the referee on eight cores of a crowded machine, one run each. The replica was starved for 16 s. No answer was wrong.

| load, and the replica's share of a core | build | reads' p99 | failed | connections lost | moves |
| --- | --- | --- | --- | --- | --- |
| 20,000 a second, 10% | before | 92 to 173 ms in each of those seconds | 0 | 0 | 0 |
| | leaving | 78 and 114 ms for two seconds, and then 26 at the median | 0 | 0 | 2 |
| 60,000 a second, 4% | before | seconds, throughout | 495,248 | 0 | 0 |
| | leaving, after the backlog | seconds, for three | 47,292 | 539 | 3 |
| | leaving, without the backlog | the same | 26,139 | 0 | 2 |
| 60,000 a second, 10% | all of it, in a plain build of 882d1703 | 1 to 1.5 s for two seconds, and then 36 ms at the median | 0 | 0 | 2 |

All other failures are calls that the referee dropped, since it had too many in flight.

**A wrong guess:** at first a gateway could return to its own zone's replica if that was remembered as no more than twice as slow as its present one. With all replicas starved it then went round in circles, which a simulation showed.
And a replica that was cut off for half a second counted as slow, so gateways avoided it for a minute. A barrier that fails now clears the samples.

## What is left
- It takes two to three seconds to leave a replica that has almost no CPU, since samples are slow there too.
- An idle replica takes no samples, and can answer one inquiry quickly by luck. So when all are starved, a gateway may try each once a minute.
- A write that is in the log, and that the slow replica does not apply within that second, still costs its client the connection. To end that, every replica would have to keep recent answers.
- If the starved replica is the log's leader, all are slow, and nobody moves. That is for [the leader to mend](../cluster/leaders-leave-crowded-machines.md).
