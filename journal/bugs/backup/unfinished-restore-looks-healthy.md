# Half a restore passed for a healthy cluster

Found by the customer's list: `unfinished_restore_looks_healthy`.

## How it showed
`stratum restore` was interrupted. Every node then passed `/healthz`, and a table of the backup did not exist. A client made it, and the repeated restore left it empty, with exit 0.

## Cause
The nodes finish the stores by themselves, but only the command lists the tables. Two registers said that a restore had begun and ended, and only the command read them.

## Fix
One record on the map replaces both, and the founding writes it. Until it says that the restore has ended, health fails, status has a finding, and calls that rely on what the map lacks
are refused: to make or miss a table, to make an instance, and to start a backup.

## Options not taken
- *Heeding the old registers.* A cluster whose restore was cut short long ago would close at its upgrade.
- *The controller finishes the restore.* The command can be repeated, and its errors reach the operator.

## Cost
A restore that a3b352b3 began cannot be finished by this release. The namespace and the key-value store still serve as soon as their shard is whole.

## Tests
The script.
