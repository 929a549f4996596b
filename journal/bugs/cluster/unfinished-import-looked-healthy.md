# Status called a cluster healthy whose import had been cut short

**Found by** an independent tester (a model). a3b352b3 has it too.

The key-value store refused every client, and `stratum status --check` succeeded. An import's phase is in the database's own rows, and no node reported it.

Each node with a replica now reads the phase every 3 s, and names the closed instances in its report from format 6 on. Status counts that as down, also while the import still runs, as it does a restore.

`unfinished_import_looks_healthy` shows it.
