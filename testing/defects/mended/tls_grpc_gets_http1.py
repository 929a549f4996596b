#!/usr/bin/env -S python3 -B
"""A caller offers both h2 and http/1.1 in TLS's ALPN, as proxies such as Traefik do. No gRPC call gets through if it is told the latter.

The ports that serve gRPC must choose h2, as etcd does. The HTTP port speaks only HTTP/1.1, and must choose that.
"""
import socket
import ssl

from lib import Cluster, verdict

BOTH = ["http/1.1", "h2"]
cluster = Cluster(nodes=1, tls=True)


def chosen(port, offered):
    context = ssl.create_default_context(cafile=f"{cluster.dir}/certs/ca.pem")
    context.load_cert_chain(f"{cluster.dir}/certs/root.pem", f"{cluster.dir}/certs/root.key")
    context.set_alpn_protocols(offered)
    address = cluster._address(None, port)
    with context.wrap_socket(socket.create_connection(address), server_hostname=address[0]) as secured:
        return secured.selected_alpn_protocol()


CASES = [("table", BOTH, "h2"), ("etcd", BOTH, "h2"), ("etcd", ["http/1.1"], "http/1.1"), ("http", BOTH[::-1], "http/1.1")]
verdict([(got := chosen(port, offered)) != right and f"of {offered} the {port} port chooses {got}" for port, offered, right in CASES],
        "each port chose what it serves")
