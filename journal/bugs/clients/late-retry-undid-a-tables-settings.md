# A late first try brought back a dropped table, or removed an index or a feed

Found by the customer's list: `late_retry_undoes_table_settings`.

## How it showed
A client's packets to one node were lost for six seconds. Its `CreateTable`, `ConfigureFeed` or `DropIndex` went to another node and was acknowledged,
and the program then did the opposite. TCP delivered the first try, and the node carried it out.

## Cause
These calls were called "safe to repeat" because they are idempotent. That holds only while nothing comes between the two. Only `DropTable` had a condition.

## Fix
A table's name has a revision: the version of its register in the MetaStore, which a drop keeps. A request may carry `if_revision`. If it would change something and
the name has another revision, it changes nothing and is told the present one. The three clients send 0 first, and then what they are told. A try that would change something
at its revision is void once a retry has succeeded, since the retry or another change has moved it.

If a try got no answer, and the next finds another revision and something still to do, the first may have been carried out and undone by someone else. The client
then says that the outcome is unknown, and does not do it a second time.

## Options not taken
- *A read before the change.* `DescribeTable` fails for a table that is not there, and a new call would fail at the last release's nodes. Those ignore
  the new field, and simply make the change.
- *The table's ID and the revision of its settings.* A free name has neither, and a creation needs the guard too.
- *A deadline in the request.* It would trust the client's clock.

## Cost
One more round trip for each such change. A caller that sends no revision, such as a client of a3b352b3, is not guarded.

## Tests
The script, and `a_change_of_a_table_that_arrives_again_undoes_nothing`.

## What went wrong
The first edit of the Python client also cut off the end of `_table.py`. The script uses Go, and passed. The clients' suite showed it.
