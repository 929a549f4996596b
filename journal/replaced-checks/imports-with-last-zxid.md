# Imports that now give `--last-zxid`

[An import without it is refused](../bugs/imports/copy-without-last-snapshot-and-log.md), so a test of a refusal would pass for that reason alone.

| Tests | They now give | Why that is as strict |
| --- | --- | --- |
| of cut or damaged files | zxid 0 | Every copy reaches it, so the files themselves must still show the damage. |
| of a missing last log | nothing, and then the true zxid | Both must be refused. |
| `files_of_zookeepers_that_are_damaged_missing_or_still_written_are_refused` | the true zxid | Its damage is before the last log, which still reaches that zxid. |
| of imports that succeed | the true zxid | They check the same result. |
