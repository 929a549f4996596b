# The gateway refused Node's `fetch`, and base64 in several lines

Found by the customer's list: `etcd_gateway_refuses_node_fetch`, `etcd_gateway_refuses_plain_clients`.

## How it showed
`fetch` got 403 when it called a node by a host name. A value that the `base64` command had encoded got 400.

## Cause
Any request with `Accept-Language` counted as a browser's, in the guard against DNS rebinding. Go's decoder skips line breaks, and ours does not.

## Fix
A browser sends `Origin` with every method but GET and HEAD, so only those two go by `Accept-Language`. Line breaks are taken out of the fields of bytes.

## Cost
A request that has a line break in a string is parsed twice.

## Tests
The scripts.
