# Clients that send a list of nodes as `:authority` were refused

Found by the customer's list: `etcd_odd_authority_refused`.

## How it showed
gRPC for C++ and Python, given several nodes, and etcd's Go client 3.5.0 had each call reset.

## Cause
`h2` refuses an authority that is not one host and port. We mended only a URL, and only in a connection's first headers. A client sends it again whenever it has left HPACK's table.

## Fix
The authority is decoded, and one that the `http` crate refuses is replaced by a letter. If the first needed that, so are all of the connection's later ones.

## Cost
Such a connection's input is copied once more. Headers that are padded, have a priority or take over 2 KB are still not mended.

## Tests
The script, and `each_odd_authority_changes_if_the_first_does_however_the_bytes_are_cut`. That replaces a test which required a second URL to stay as it was.
