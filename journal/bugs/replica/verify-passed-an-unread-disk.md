# `verify` said ok though a disk was not read

Found by an independent tester (a model), in [the audit's reading of the disk](audit-read-the-cache.md), before its release.

A node that was short of open files could not open its store a second time. That is no reason to stop a replica, so the error was logged, and the digest from the caches was given as if the disk had been read.

Such a replica now gives no digest, and goes on serving. `verify` names it as missing. The cost is that it takes no part in that comparison.

The test is `verify_is_ok_though_disk_was_not_read`.
