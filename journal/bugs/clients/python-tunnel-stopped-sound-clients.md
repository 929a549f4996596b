# Any revocation stopped some sound Python clients

**Found by** an independent tester (a model), in the unreleased tunnel by which the client checks revocations.

The tunnel is used only once a list names somebody, so both bugs would have struck running services on the day of the first revocation.

| the client had | cause | fix | test |
| --- | --- | --- | --- |
| only an intermediate in `ca.pem` | Python's `ssl` wants a root, and gRPC does not. | It takes a partial chain, and checks the last link too. | `python_tunnel_refuses_intermediate` |
| no writable folder | The socket was a file. | On Linux it has an abstract name, and each caller's user is checked. | `python_revocation_needs_tmp` |

gRPC's own forms of address, such as `dns:///`, are not documented for the client, and do not work through the tunnel.
