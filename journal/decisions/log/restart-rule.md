Replaced in part by [a seal that counts the unsure](a-seal-counts-the-unsure.md). The count below, and `rollbacks_tolerated`, are gone.

# The restart rule for log servers

Code: `log/loglets/src/native/membership.rs`. Tests: `log/loglets/tests/log/disks.rs`. The MetaStore has a
rule of its own. The choices here were reasoned, then checked by the model (`../testing/protocol-models.md`).

## The problem

A server can come back on an empty disk, or on an older copy of its own. The second is the hard one: the
disk is consistent and its checksums are right, but it has forgotten records that it acknowledged and seals
that it promised. Suppose a record was committed on n1, n2 and n3, and n3 is rolled back. Then n3, n4 and n5
are a majority that has never heard of it, and an ordinary seal would end the segment before it.

## Options

| option | verdict |
| --- | --- |
| a marker on the disk: a cookie, an epoch, "shut down cleanly" | catches an empty disk, but is rolled back with an old one |
| a restarted server asks the sequencer what it missed | the sequencer may be dead, or deposed without knowing |
| a restarted server never counts again in that segment | safe, but nothing could recover from a total loss of power |
| **a restarted server counts for less** | chosen |

## The rule

A rollback takes a restart, and a restart is visible: each boot draws a random ID. A segment records the
boot and the disk of each server, and so gives each a standing.

| standing | takes appends, answers barriers | counts in a seal |
| --- | --- | --- |
| trusted: the recorded boot | yes | yes |
| suspect: another boot, the same disk | no | yes, but one more server is needed, up to M more |
| stranger: another disk | no | no |

M is `rollbacks_tolerated`, 1 by default. If the sequencer answers in its recorded boot, no extra server is
needed, since it knows what it committed. A server that returns opens a new segment at once, so a suspect
is normally one for milliseconds. The disk ID is needed beside the boot ID, as the modeller pointed out:
otherwise a wiped server that restarts once more would pass for a mere suspect.

**A server that is down when a segment opens is recorded as absent.** The first design recorded its last
known life. But an absent server can never take an append, so it is as good as sealed and empty, and counts
in every seal for free. With n1 long dead, n2 newly dead and n3 restarted, the log then goes on, where it
would otherwise wait. The price is one more seal when a server that was only paused comes back.

## What it costs

The log waits in some cases where a majority is up. Status names the nodes that it awaits.

- Two servers die and a third restarts, all within one segment. This was [narrowed later](restarting-beside-the-dead.md).
- One is dead, one wiped and one restarted. The first version of the empty-disk test expected this to
  recover, and was wrong: the restarted server may be the only witness left, and may have forgotten.

An operator can go on with `Change::accept_loss`. That is no formality. Its test at first cut the power right
after ten appends, wiped one server and left two dead, and in one of the first six seeds acknowledged entries
really were gone: exactly what the ordinary seal had refused to risk. A running node that knows of entries
beyond such an end stops, and says so.

## What it does not cover

More than M disks rolled back at once. A whole machine put back to a snapshot *with its memory*, which keeps
its boot ID. An old copy of a local loglet's one disk.
