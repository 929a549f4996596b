# A repeated `instance drop` hid a node that had not heard

Suspected by an independent tester (a model), and reproduced by its author: `repeated_drop_hides_a_node`, which is the test.

## How it showed
The first command named a node that might still serve. The second said that there was no such instance, whether or not that node had heard.

## Cause
A dropped shard leaves the map's list, where the name was looked for.

## Fix
Its record stays in the MetaStore. A repeat finds the last of that name, and asks every node again. It answers as the first did until all have heard.
Then it says so, and still fails as for an unknown name, as scripts may expect. Without `--yes` the command looks in the list first, so a repeat needs that.
