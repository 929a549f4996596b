# Settings were misread in silence

## How it showed
`replace_after = "5M"` was five months. `east`, `East` and `east ` were three zones. `data = "~/stratum"` made a folder named `~`.

## Fix
Each of these, and the others of their kind that were found, is now refused, read as meant, or named:

| what was typed | now |
| --- | --- |
| the unit `M`, in a config or to `backup` | refused |
| `~` or `$NAME` in a path, unless that folder exists | refused |
| `resume_after = "0s"` or `split_above_load = 0`, meant as "off" | refused |
| bytes in a setting of mebibytes of memory | refused |
| `host = "0.0.0.0"` on a node that others must reach | refused |
| an option of `node join` that differs from the config which it wrote earlier | refused |
| `--shards` for a restore; `--zones` or `--base-port` with `restore --node` | refused |
| spaces at the ends of a zone or a rack | dropped |
| one zone or rack in two spellings | a warning of status |
| a relative `data` | a warning in the log |

## Option not taken
*Compare zones in lower case.* In an upgrade, old nodes would still say `East` while new ones said `east`, and an old controller would take those for two zones.

## Tests
`a_setting_that_would_be_misread_is_refused`, `a_zone_with_two_spellings_is_named`, and those of `typed.rs`.
