# A row of spaces was dropped, and a second header became a row

Found by the customer's list: `import_misjudges_blank_and_header_rows`.

## How it showed
The row `" ",""` was missing. Two files that were joined with `cat` gave an extra row.

## Cause
Any row whose fields trimmed to nothing counted as blank. A byte order mark hid the repeated header.

## Fix
A row is blank only if it has no value. A byte order mark at a row's start stops the import.

## Tests
The script.
