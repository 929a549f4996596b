# Text that looked like NULL was dropped

Found by the customer's list: `import_drops_quoted_null_text`.

## How it showed
With `--null '\N'`, a row whose text was `\N` lacked that column.

## Cause
PostgreSQL quotes that text, and the field was compared once its quotes were gone.

## Fix
A quoted field that is not empty is text.

## Tests
The script.
