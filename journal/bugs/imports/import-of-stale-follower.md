# A stale follower's folder was imported without a word

Found by the customer's list: `import_of_stale_follower`.

## How it showed
"Imported and verified", and 20 of 40 nodes were missing.

## Cause
One folder cannot show that it is behind, and the importer asked for nothing more.

## Fix
Files with an epoch above zero need `--last-zxid`, and must reach it.

## Cost
The command that a3b352b3's guide gave now stops, and says what to add.

## Tests
The script. It passed on any message that named the leader. It now demands that the follower's folder is refused with and without the option, and that the leader's is whole.
