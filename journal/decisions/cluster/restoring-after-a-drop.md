# Restoring what was dropped

**The problem.** A drop had a restore point taken first, and a restore took the last point that had the name. [That lost writes](../../bugs/backup/dropped-table-lacked-its-last-writes.md) whenever the point failed,
and always those between the point and the drop. Nothing told the restore which case it had. Only the chosen design was built.

**The rule.** A restore proves from the archive that it has every write, or it asks.

## Tables
A table's shards outlive it, so their logs reach the archive with the drop in them. Each is replayed from a snapshot that is no later than the last point with the table, up to its own drop.
That entry has waited for the table's transactions, so none is torn. A point from after the drop gives the marks to replay towards, so the objects' names show beforehand whether it can be done.
No other shard need be whole, and it works on archives of 0.8.0.

- **The replay stops after that entry, and not before.** My first plan was before. But an entry is a batch, and may have acknowledged writes ahead of the drop. The rows are still there afterwards, since only later entries sweep them.
- **The shards say where the rows are.** A split may fall between the last point and the drop, so each shard's ownership at its drop names the children to read next.
- **The point before a drop stays,** though no write depends on it now. Without it, a table that lived for under a second is in no map. An application that makes its table again at once would hide the dropped one, which that point's number still gives.
  And the whole cluster can be restored to just before the drop. Listing drops in the saved maps would have mended only the first.

## Instances
An instance's shard is deleted, so its end must be saved first.

| option | why not |
| --- | --- |
| Every node confirms that it has closed its port. | One dead node would make every restore ask. |
| Close the log for some seconds. | Whether the drop fell within them would depend on clocks. |
| Keep the shard until it is shipped. | An archive that is down would keep a full disk from being freed. |
| **Close it in the log, for good.** | |

The map marks the shard as closing, which decides the drop. An entry then has it refuse every proposed command. Timers and jobs go on, since a refused one would be lost to the restored copy.
A point is taken, and `closing` in the archive names it. After 10 s the drop goes on without, and the restore asks. If the command dies, the MetaStore's leader finishes the drop.
A restore or a recovery opens the shard again. `closing` has the token floor, so it proves nothing after that.

## The backup's own cluster is asked
An archive that is behind looks as if the table were still there. So the command asks the cluster what became of the name, and has it ship at once if the archive does not show that yet.
This also finds a later table of that name which is in no point. A restore into another cluster has nobody to ask, and [goes by the IDs in the maps](../../bugs/backup/restore-took-an-earlier-namesake.md).

## What it costs
An instance's drop takes one more write to the MetaStore, and with a backup one entry and one object more. Each command that is applied tests one more flag.
A table's restore replays up to a round more of log. An instance that was dropped before format 9 cannot be proved whole, so its restore asks.
