# Changing a backup's schedule cut it to seven days

An independent tester (a model) saw this by reading 19faeba8, and `repeated_start_shortens_backup` shows it.

`backup start` also changes a running plan. Given only a new `--ship-every`, it put the default of `--keep` back, and the next snapshot deleted all that was older.
A default now never shortens the running plan. The node decides that, since the program's only way to read the plan fails with the archive, which is just when one must move it.

`backup stop` forgets the plan, so a start after it has the plain default.
