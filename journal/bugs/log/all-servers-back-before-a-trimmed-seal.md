# A log whose servers all went back to before a seal gave positions out again

Found by its author, while trying the customer's known bug of a log that goes on at its trim point. That scene was [mended already](all-servers-back-past-the-trim.md), and this one was left.

## How it showed
A bare log was sealed at 8, took three more entries, and was trimmed to 8. Its five servers came back on disks that ended at 3. The next append got position 8, and status was healthy.

## Cause
The live segment looked empty, so the seal ended at its start, which was not below the trim point. The entries that would have shown a hole were trimmed.

## Fix
If all servers are known to have gone back and the live segment is empty, a server seals only if its own disk has the end of the last segment that had entries. The chain keeps those ends even after a trim.

## Cost
A whole cluster that is put back waits for `recover`, which then loses nothing, if a log has had no entry since it came from etcd, or since it was trimmed whole and moved.

## What is left
Nothing shows the loss if the disks go back to within the live segment and above the trim point. This check also needs the machines to have noticed that their disks went back, which a reboot hides. Both are beyond the covered faults.

No check can find the first case, while appends do not pass through the MetaStore:
- *Run A.* A log has three entries. Its five servers lose power, and start again. It must go on at position 3.
- *Run B.* Their machines are copied at that instant. The log takes five more entries, the servers stop, and the copies start.

Every disk has the same bytes in both, and so has the MetaStore. To note the tail there every few seconds would show a loss that is older than that, and never the last seconds'. It would take a write of the MetaStore for each log at that rate, and was not built.
A client that has seen the lost positions could tell, but need not be there.

## Tests
`all_servers_go_back_before_trimmed_seal`. `all_servers_go_back_within_live_segment` is expected to fail.
