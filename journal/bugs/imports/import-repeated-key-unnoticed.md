# Two rows with one key passed if a chunk ended between them

Found by the customer's list: `import_repeated_key_unnoticed`.

## How it showed
With one key in lines 8,389 and 8,390, or on both sides of a bookmark, the later row replaced the earlier, with exit 0.

## Cause
Keys were compared within each chunk of 8 MB.

## Fix
The importer keeps a hash of 128 bits for every key, and reads the earlier lines again when it goes on from a bookmark.

## Cost
About 50 bytes of memory for each row, by arithmetic. `--last-wins` takes none.

## Tests
The script.
