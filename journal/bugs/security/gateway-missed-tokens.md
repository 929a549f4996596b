# The gateway judged calls by the wrong identity

Found by the customer's list: `etcd_gateway_token_gets_certificates_rights`, `etcd_gateway_ignores_grpc_headers`, `etcd_gateway_ignores_token_for_large`.

## How it showed
A token in `Grpc-Metadata-Token` was ignored, so the call had its certificate's rights, or none. A put of 100 KB was refused despite its token. A lock was taken long after its `Grpc-Timeout`.

## Cause
The gateway did not read grpc-gateway's own headers. The HTTP server asked the connection's permit whether to read a large body, before anything had looked at the token.

## Fix
Metadata is read under both names, and the timeout holds until the answer begins. The HTTP server asks the frontend who the headers prove, before it reads the body.

## Cost
The gateway checks a token's signature twice.

## Tests
The scripts.
