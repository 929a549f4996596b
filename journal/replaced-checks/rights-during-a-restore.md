# A test took rights away during a restore

`a_restore_that_was_cut_short_after_its_grants_revives_no_right` removed a client while the restore was unfinished, and demanded that a repeat did not bring it back.
[Such changes are now refused](../bugs/backup/changes-during-a-restore.md). The test demands that refusal, then removes the client after the restore, repeats the restore, and makes its old assertion.
