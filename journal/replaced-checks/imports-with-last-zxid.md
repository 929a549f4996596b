# Imports that now say what the last zxid is

[An import that does not is refused](../bugs/imports/copy-without-last-snapshot-and-log.md), so a test of a refusal would pass for that reason alone.

| tests | they now give | why that is as strict |
| --- | --- | --- |
| of cut, damaged or missing files | `--without-last-zxid` | It does just what no option did, so the files themselves must still show the damage. |
| of imports that succeed | the true zxid | They check the same result. |
