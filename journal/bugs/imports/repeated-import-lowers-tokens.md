# A repeated import succeeded, and tokens went back

Found by the customer's list: `repeated_import_lowers_tokens`.

## How it showed
The source went on giving out locks after an import, and ended with the same keys. The repeat said "nothing has changed". The next revision was 4, though etcd had given out 41.

## Cause
An import was known by its records alone.

## Fix
A published import keeps the source's last token. A repeat with a higher one fails, and says to empty the database.

## Option not taken
To raise the revision would compact the history of a store that may be in use.

## Tests
The script.
