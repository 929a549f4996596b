# A multi no longer empties the replicas' histories

`zk_pongs_outlast_cut_off_replica` needs a gateway that no other replica can resume. It set one node with a long ACL 600 times, which emptied the histories only because
[they counted that ACL each time](../bugs/databases/one-multi-broke-the-stream.md). With that mended the script passed, but without its scene.

Its multi now sets 600 nodes, each with a long ACL of its own. Its faults, times and verdict are as they were. It fails on 0.8.0.

A second reader, an independent tester (a model), found the script as strict. At its request the script now also needs the pings to go unanswered over a second before it stops sending them, so that it cannot lose its scene in silence.
With that it passed three runs of three.
