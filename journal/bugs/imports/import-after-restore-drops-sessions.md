# A restored cluster hung up on imported sessions

Found by the customer's list: `import_after_restore_drops_sessions`.

## How it showed
A ZooKeeper was imported into a cluster that a restore had made. Every node hung up on its clients, and served new ones.

## Cause
A restore leaps over zxids, and a client whose last zxid lies in a leap counts as one of another history. ZooKeeper's zxids lay there.

## Fix
From format 4 on, an import shortens each leap to begin at the source's last zxid.

## Tests
The script.
