# 400 servers with cheaper rounds

*2027-01-10.* This follows [400 servers with gateways](four-hundred-servers-with-gateways.md), whose last run was of 882d1703.
Since then the gateways' stream was rebuilt, a node has one budget for fetches, no zone gets a majority while that can be avoided, and rounds, apply and catching up have been made cheaper.

## The question
1. **Does a server core now do more than 13,100 calls a second under Kestrel's whole load, and is the p99 within twice the echo's?** The aim is 26,000.
2. **Do the servers carry that load through two zones' outages in turn?** No shard may stall for 2 s, no disk may fill, no session may expire whose client reaches a live node, and with no fault no call may fail.

One machine cannot say. Its packets cost a fraction of a network's, its shards are all in memory, and 400 processes there do a hundredth of the load.
Nor can a smaller cluster: the hottest key's load, the namespace's, and the number of shards that fail over at once all grow with the size.
