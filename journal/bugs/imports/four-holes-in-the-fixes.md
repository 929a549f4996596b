# Four more imports that lost rows or nodes in silence

Found by an independent tester (a model), who tried to break the fixes beside this file. Each script is its test.

| script | cause | fix |
| --- | --- | --- |
| `import_takes_cut_log_after_election` | After an election with no write, `srvr` shows a zxid that no transaction has. We matched it against `currentEpoch`, which says nothing of the logs. 271 of 300 nodes were missing. | Only a zxid that the files reach confirms them. |
| `import_misses_lone_last_log` | We took a log that goes past the snapshot for the last one. ZooKeeper usually rolls its log a few transactions late. | A snapshot near the last log's end needs `--last-zxid`. |
| `import_pipes_swallow_rows` | We had mended tabs, and not the kind: `sqlite3` and `psql -A` write bars, with no quotes. | Only commas and semicolons imply quotes. |
| `import_resumed_array_misses_repeat` | A resumed import read the part that it had done for its keys, took that for an array that is not closed, and dropped its last row. | It reads the whole file's rows, up to its line. |

The tester also saw these, which are not mended: a cut array whose torn last line is deleted by hand resumes with success; and a blank line that ends in LF, above a header that ends in CR LF, leaves a CR in each last value.
