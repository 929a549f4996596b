# `grown_first_node_loses_its_whole_machine` had not followed `--may-grow`

Its second half puts the first node's machine back to when it was alone, while the other four are down. It needed that node to take writes, as it used to.
[Such a node now waits](../../docs/operations.md#growing-from-one-node) after a reboot, so at 3c680dcc the script could not set its scene.

It now first wants no old row and no acknowledged write for 8 s. Then an operator gives `stratum resume`, and the old scene follows, with its checks and limits unchanged.
