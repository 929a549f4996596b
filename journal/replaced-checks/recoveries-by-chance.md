# Two checks of recoveries depended on chance

*2027-01-08.* Both failed at 91d6ee70.

| check | what was wrong | now |
| --- | --- | --- |
| `recover_finds_the_unflushed_rows_of_shards_that_no_map_knows_of` | Seed 0 missed the rows of `p17`. An earlier failure of that form was traced: balancing had put a majority of s2 on the disks that the scene wipes. This one was not traced. | Every shard is pinned off those disks, as that trace advised. Faults, seeds and assertions are the same. |
| `a_recovery_loses_only_what_no_running_disk_has` | All 32 seeds passed, but none reached `recover.child_replaced`. | The same seeds run. Further ones follow, and must pass too, until both rare paths are reached. |
