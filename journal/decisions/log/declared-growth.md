# A cluster of one says at its founding whether it may grow

## The problem
The first node of a grown cluster goes back with its whole machine, reboots, and starts while the others are down. It served old rows, and lost the writes that it took.
[No rule](../../searches/losses-past-the-covered-faults.md#the-grown-first-node) lets one cluster both grow and start by itself after a reboot.

## The choice
Each cluster of one gives up one of the two. It writes which to `growth-intent` in its data folder before it is founded, so every image of it has the note.

| the note | a second node | after a reboot, while alone |
| --- | --- | --- |
| stays alone, the default | is refused for good | serves |
| may grow | joins | waits for `resume`, or for a caller that knows of the growth |
| none: an earlier release founded it | is refused until `node allow-growth`, which writes "may grow" | serves |

A restart on a running machine does not wait. A watermark shows that the node has led since the boot, and a growth since then would have left a watermark of its own.

The wait is one more verdict of the lone voter's refounding, so no rule of quorums changes, and `resume_after` ends it too.
A node with a config of its own is admitted by nobody, so it asks the MetaStore's only member before it puts itself on the map.

## Options not taken
- *A register in the MetaStore.* The verdict comes before the store can be read, and a new field would have had to wait for the format. An older build ignores the file.
- *To let any cluster say so later.* Its earlier images would stay a hazard for good. Only clusters that exist today have that excuse.
- *"May grow" as the default.* Whoever runs one node on a laptop would then type `resume` after each reboot. More people restart one node than grow it, and the refusal of a `join` loses nothing.
- *`stratum up` resumes by itself,* since its nodes share one machine. But a joined node's folder may be on a disk that did not go back.

## What is left
An image from before `allow-growth`, or of a cluster that grew under an earlier release. And a machine that is restored with its memory.

## Tests
`grown_first_node_serves_alone`, which failed before, and `cluster_of_one_grows_unprepared`. [Tests that grow a cluster of one now found it so.](../../replaced-checks/growth-is-declared.md)
