# A loss of power emptied the configs that `node join` had written

Found by the customer's list: `joined_nodes_lose_their_configs_with_power`, which is its test.

## Cause
`Config::write` wrote in place, and synced nothing. Six other places had each their own way to replace a small file: one synced nothing, and two left the folder unsynced.

## Fix
`small_file::replace` writes aside, syncs, renames and syncs the folder. Configs, `cluster.json`, keys and certificates, the note of revocations, the members file and a store's `current` all go through it.
Code that also runs on simulated disks has `Disk::replace_whole`, which does the same.

## Cost
Two syncs for each such file.
