# Over plain HTTP/2 every request got 200

## How it showed
A JSON put got 200 and wrote nothing, and a node with no majority passed `/health`.

## Cause
Every HTTP/2 request went to tonic, which answers an unknown path with status 200 and `grpc-status: 12`.

## Fix
Only a POST with gRPC's content type is gRPC. On the etcd port any other request goes to the router of HTTP/1.1, through the same checks of rights, origin and memory. The tables' port answers 415.

## Option not taken
*415 on both ports*, as gRPC's specification allows. A balancer whose backend is set to h2 would then fail every health check.

## Test
`http2_caller_is_always_told_200`.
