#!/usr/bin/env -S python3 -B
"""With `passwords_replace_certificates`, a tenant that an outside layer limits logs in by its password, and shows no certificate.

The layer must know it by its name all the same, and refuse a large write at etcd's port and at ZooKeeper's, on replicas and on a gateway.
CONTROL=1 shows the tenant's certificate as well.
"""
from lib import Cluster, need, say, verdict, wire
from lib.own_programs import use_program
from lib.security_logins import CONTROL, PASSWORDS, Etcd, Session, add_user, enable_auth
from lib.wire import field

QUOTA = 100_000
LARGE = "x" * (5 * QUOTA)

use_program("outside-layers")
cluster = Cluster(nodes=6, shards=1, tls=True, tune={**PASSWORDS, "store_memory_mib": 128}, env={"TENANT_QUOTAS": f"acme={QUOTA}"})
cluster.add_client("acme")
add_user(cluster, "acme", "its password", {"right": "write", "on": "kv"}, {"right": "write", "on": "namespace"})
enable_auth(cluster, "root's password")


def taken(who):
    return [f"{port} of {node}" for node in cluster.nodes for port in taken_at(node, who)]


def taken_at(node, who):
    etcd, session = Etcd(cluster, who, cluster._address(node, "etcd")), Session(cluster, who, cluster._address(node, "zookeeper"))
    need(etcd.log_in("acme", "its password") and session.log_in("acme", "its password"), "the tenant cannot log in")
    need(etcd.call(wire.PUT, field(1, "small")) is not None, "a small put is refused")
    need(session.call(wire.CREATE, wire.create(f"/{session.id}"))[0] == 0, "a small node is refused")
    outcomes = {"etcd": etcd.call(wire.PUT, field(1, "large") + field(2, LARGE)) is not None,
                "ZooKeeper": session.call(wire.SET_DATA, wire.set_data(f"/{session.id}", LARGE))[0] == 0}
    return [port for port, is_taken in outcomes.items() if is_taken]


need(not taken("acme"), "the layer does not hold for the tenant's certificate")
say("with its certificate, the tenant is refused at both ports")
ports = taken("acme" if CONTROL else None)
verdict([ports and f"by its password it wrote {len(LARGE)} bytes, with a quota of {QUOTA}, at {ports}"], "the layer holds")
