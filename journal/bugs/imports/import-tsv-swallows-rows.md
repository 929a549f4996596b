# A tab-separated export lost rows to a quote

Found by the customer's list: `import_tsv_swallows_rows`.

## How it showed
Five rows of SQLite, PostgreSQL or MySQL gave "imported 2 rows". Backslashes were stored doubled.

## Cause
Tabs were read with the quotes of CSV, which none of those programs writes.

## Fix
`--escapes` names the dialect. Without it, a field is taken only if every dialect reads it alike.

## Cost
A spreadsheet's quoted TSV needs `--escapes quotes`. A bookmark covers the dialect, so one of a3b352b3 needs `--restart`.

## Tests
The script, and `stratum/tests/processes/import_csv.rs`.
