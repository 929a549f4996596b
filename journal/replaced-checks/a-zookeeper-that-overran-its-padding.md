# A test's ZooKeeper wrote past its log's padding

`files_of_zookeepers_that_are_damaged_missing_or_still_written_are_refused` failed once, in its first import: `log.a08 lacks the zeros that end a log`.

That was true. The file had 66,611 bytes, and ended with a whole record. The test set `preAllocSize` to 64 KiB, and a batch of writes had overrun that. ZooKeeper begins a new log at a random count,
so only now and then does the last one end there. The importer cannot tell such a log from a copy that was cut short, and rightly asks for `--last-zxid`.

The padding is now 4 MiB, and the longest log has 1.1. The writes and the checks are unchanged.
