#!/usr/bin/env -S python3 -B
"""An etcd client sends an empty `:authority`, as gRPC for C++ and Python does when grpc.default_authority is "".

etcd ignores that header. Stratum reset each call. CONTROL=1 runs it on etcd.
"""
from lib import need, verdict, wire
from lib.compat_clients import Etcd, servers


class Caller(Etcd):
    def __init__(self, address, authority):
        super().__init__(address)
        self.authority = authority

    def open(self, path):
        self.stream += 2
        self.windows[self.stream] = self.settings[wire.INITIAL_WINDOW]
        headers = {":method": "POST", ":scheme": "http", ":path": path, ":authority": self.authority,
                   "content-type": "application/grpc", "te": "trailers"}
        block = "".join(f"\0{chr(len(name))}{name}{chr(len(value))}{value}" for name, value in headers.items())
        self._put(wire.HEADERS, wire.END_HEADERS, self.stream, block.encode())
        return self.stream


def is_served(authority):
    caller = Caller(addresses[0], authority)
    return all(caller.put("colour", "blue") for _ in range(3))


cluster, addresses = servers("etcd", nodes=3)
nodes = [f"{host}:{port}" for host, port in (addresses * 3)[:3]]
need(is_served(nodes[0]), "an ordinary put is refused")
verdict([not is_served("") and "a put with an empty authority gets no answer"], "it was answered")
