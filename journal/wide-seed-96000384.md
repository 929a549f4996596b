# Seed 96000384 of `wide` fails (open)

It says "OneTransferEach: 1 failed, with no fault", on 0554a2cf too. It was seen in the round's last half hour, and only its log was read.

There was a fault: n1 had a planted stray row. One returning node fetched that shard's snapshot from n1, and then fetched it again from another. By the log, the first was rightly refused.
The check excuses that only if a replica has been marked as diverged by then. None was, since only ten of twenty gave a digest, and so nine alike were no majority.

So the check seems to be wrong, and not the system. It was left as it is, since there was no time to replace it and have that checked. No test pins this seed, and CI does not run it.
