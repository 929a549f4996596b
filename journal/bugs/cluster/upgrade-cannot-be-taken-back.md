Replaced by [holding an upgrade open](../../decisions/cluster/holding-an-upgrade-open.md). What is called open below was so at the time: [the known issues](../../../docs/known-issues.md) have what is open today.

# An upgrade from e51ed8b cannot be taken back

## How it shows
`testing/defects/upgrade_taken_back`, and `testing/promises/run downgrade`. e51ed8b promised that you can go back until new features are used (O14).
After all five nodes are upgraded, with plain puts only, the first that goes back stops: "its store is in format 2 ... upgrade this node". Nothing is lost.

## Cause
A shard [raises its format](../../decisions/replica/raising-the-format.md) unasked, once all its replicas have this build.

## Why both cannot be had
The second format is no feature. It is the mended rules of `apply`, by which plain old commands write other rows and give other answers.
A node that goes back replays its log by the old rules. So either no entry was applied by the new ones, or that node must stop, or it diverges.

- *Raise only when an operator asks.* That keeps O14, but a cluster whose operator does not know keeps every bug that the format mends,
  among them wrong answers and entries that stop a shard. Those are worse than an upgrade that is final.
- *Raise at the first entry that the rules treat differently.* Only `apply` finds that out, when the entry is committed and every replica must
  already agree on its rules. And a client's plain command would still end the way back, at a moment that nobody chose.
- *Raise after a day.* The bugs stay for that day, and the promise is broken after it.

So the fixes are kept, and this is their cost.

## Meanwhile
Both were tried on five processes.
- Keep one replica of every shard on the old build. With `CONTROL=1` the script upgrades four nodes, waits, and takes them back with every row.
  That node must stay up: after ten seconds of its silence the others raise the format.
- Take a backup first. The old build restores a moment from before the upgrade, also if the backup went on through it
  (`testing/promises/run upgraded_backup`). Later writes are not in it.
