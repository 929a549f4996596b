# The ground for format 9

## The problem
Each release had raised `Format::PREVIOUS`, which was both the format that a hold keeps and the lowest in which a node logs. 0.8.0 was the first release that can hold an upgrade open.
So a cluster can run 0.8.0 on every node and still be in format 7. The first node of the next release would have raised its shards to 8 for good, while status still offered the way back. A review found that by reading.

## The options
| option | what became of it |
| --- | --- |
| Raise the one constant, and make a node wait while the hold names 7 | A node that misses the hold, in a race with `upgrade hold` or after `recover` has brought one back, would still raise the shards. The simulations of 0.7.0's backups could no longer be set up. |
| Have the new node raise the cluster to 8 itself, once no old node answers | It gives up a node that is only rebooting, and writes to the MetaStore in the middle of a recovery. |
| **Two constants, and the wait** | `PREVIOUS` is 8, and `OLDEST_LOGGED` stays 7. The wait names the missing step. If it is ever passed by mistake, the node acts as 0.8.0 does, and nothing is lost. |

The cost is that the code which proposes in format 7 stays for now. It runs after all nodes of 0.7.0 were stopped and upgraded, until a dead one is given up.

## What we had not expected
- **0.8.0 has the same HTTP paths for `hold` and `finalize`.** The command found an upgraded node by the others' 404. A node of 0.8.0 would have taken the order for its own upgrade, and overwritten a hold at 8 with one at 7, which is void.
  The paths now name the format. 0.8.0's own program can still void a hold so, and then says that there is no upgrade to hold.
- `upgrade hold` on a cluster that is held at 7 would have moved the hold to 8, and so ended the earlier one. It is refused.
- `upgrade finalize` at a waiting node must end the *earlier* hold, and not ask that all nodes have the new build.

`new_node_ends_earlier_hold` shows all of that on the three real programs.

Format 8 had no log to replay. `log-8.tar.xz` was recorded by 06c95cc3, after the recorder had learnt transactions, global indexes, conditions on values, persistent watches and a table's restore. The upgrade's scripts send those too.
