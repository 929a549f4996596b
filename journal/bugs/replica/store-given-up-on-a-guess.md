# A failed sync, or a want of files, cost a sound store

Found by the customer's list: `failed_sync_destroys_store` and `out_of_files_discards_store`.

## How it showed
One sync of the MANIFEST failed, or a node started with too few open files. Its store was set aside, and an empty one took its place.
The log was trimmed, so on every replica at once that lost the shard.

## Cause
After the failed sync RocksDB deleted the file that it was ingesting, though the record that named it could be read. And each failed open that was no I/O error
passed for damage: RocksDB reports "Too many open files" as an invalid argument.

## Fix
A store leaves its place only for a whole replacement. One that will not open fails every read, can receive a snapshot, and is opened again if there is no donor.
A file keeps a second link while it is ingested, and the next open gives it back if the MANIFEST names it. After a failed change, a store takes no other until it is opened again.

## Options not taken
- *Match the words "Too many open files".* The next error would differ, and the failed sync would still lose a file.

## Cost
A link and an unlink for each flush. The missing file's name comes from the text of RocksDB's error. Its unique ID keeps another file from standing in.

## Tests
Both scripts, and `failed_calls`, which fails each system call of six operations in turn, in eight ways.

## What went wrong
- Thirteen simulations failed, since [their check](../../replaced-checks/stores-that-will-not-open.md) took a true alarm for a false one.
- `failed_calls` took six minutes. Once its trials ran side by side, an open failed with "Directory not empty": a thread of the closed store was still
  closing and removing a folder. It could also have removed a new folder of that name. Such a folder is now locked, and the open waits for it.
