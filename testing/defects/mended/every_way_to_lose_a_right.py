#!/usr/bin/env -S python3 -B
"""Every way in, against every way to lose a right, with calls, streams and sessions open.

Once the command has succeeded, whoever has lost the right reads, writes and renews nothing, and no write that was refused has changed
anything. A client that has lost nothing is served in every way. While a node cannot hear of the change, no command succeeds.

lib/ways_in.py has what each caller tries. Each calls a node that has the replica, and also one that relays or forwards.
"""
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from lib import Cluster, in_background, need, verdict, wait_for, wire
from lib.cluster import BASE_PORT
from lib.security_logins import PASSWORDS, Etcd, Session, add_user, b64, enable_auth, gateway, must_gateway
from lib.ways_in import LIFE_SECONDS, NEWS, EtcdGateway, EtcdGrpc, TableGrpc, TableJson, ZooKeeper, is_served
from lib.wire import field, fields

PORTS = {EtcdGrpc: "etcd", EtcdGateway: "etcd", ZooKeeper: "zookeeper", TableGrpc: "table", TableJson: "http"}
WAYS_IN = [(protocol, "certificate") for protocol in PORTS] + [(EtcdGrpc, "token"), (EtcdGateway, "token"), (ZooKeeper, "SASL")]
BY_PASSWORD = [way for way in WAYS_IN if way[1] != "certificate"]
TO_KV = [way for way in WAYS_IN if PORTS[way[0]] == "etcd"]
TO_INSTANCES = TO_KV + [way for way in WAYS_IN if way[0] is ZooKeeper]
EVERYWHERE = ["kv", "namespace", "table"]


def command(*words):
    return lambda: cluster.cli(*words)[0] == 0


def auth(path, **body):
    return lambda: gateway(cluster, f"auth/{path}", body)[0] == 200


def keys_of(name):
    return {"key": b64(name), "range_end": b64(name + "~")}


# For each client: what it has grants on (with none it has a role), the commands that take its right, and the ways in that these close.
LOSSES = {
    "keeps": (EVERYWHERE, [], []),
    "revoked": (EVERYWHERE, [command("access", "revoke", "revoked", "write", on) for on in EVERYWHERE], WAYS_IN),
    "removed": (EVERYWHERE, [command("access", "remove", "removed")], WAYS_IN),
    "new-password": (EVERYWHERE, [auth("user/changepw", name="new-password", password="another")], BY_PASSWORD),
    "user-deleted": (EVERYWHERE, [auth("user/delete", name="user-deleted")], BY_PASSWORD),
    "role-revoked": ([], [auth("user/revoke", name="role-revoked", role="role-revoked")], TO_KV),
    "role-narrowed": ([], [auth("role/revoke", role="role-narrowed", **keys_of("role-narrowed"))], TO_KV),
    "dropped": (["kv/etcd", "namespace/zookeeper"], [command("instance", "drop", it, "--yes") for it in ("etcd", "zookeeper")], TO_INSTANCES),
}

cluster = Cluster(nodes=6, shards=1, tls=True, tune={**PASSWORDS, "store_memory_mib": 32})
replica, relay = cluster.nodes[0], cluster.nodes[5]
INSTANCE_PORTS = {"etcd": BASE_PORT + 8, "zookeeper": BASE_PORT + 9}


def add_client(name):
    grants = LOSSES[name][0]
    for database, instance in (on.split("/") for on in grants if "/" in on):
        cluster.must("instance", "create", database, instance, "--port", INSTANCE_PORTS[instance])
    add_user(cluster, name, "secret", *({"right": "write", "on": on} for on in grants))
    if not grants:
        gateway(cluster, "auth/role/add", {"name": name})
        must_gateway(cluster, "auth/role/grant", {"name": name, "perm": {"permType": "READWRITE", **keys_of(name)}})
        must_gateway(cluster, "auth/user/grant", {"user": name, "role": name})


def address(name, node, port):
    host, number = cluster._address(node, port)
    return host, INSTANCE_PORTS[port] if name == "dropped" else number


class Root:
    """Sets the scene for one client's callers, and looks at what they leave."""

    def __init__(self, name):
        self.etcd = Etcd(cluster, "root", address(name, replica, "etcd"))
        self.zookeeper = Session(cluster, "root", address(name, replica, "zookeeper"), seconds=40)

    def write(self, port, key, value):
        if port == "etcd":
            return all(self.etcd.call(wire.PUT, field(1, it) + field(2, value)) for it in (key, f"{key}/leader", f"{key}-lock/root"))
        if port == "zookeeper":
            self.zookeeper.call(wire.CREATE, wire.create(f"/{key}"))
            return self.zookeeper.call(wire.SET_DATA, wire.set_data(f"/{key}", value))[0] == 0
        return cluster.ok("PUT", f"/v1/tables/t/rows/{key}/s", {"v": value})

    def unlock(self, key):
        self.etcd.call("/etcdserverpb.KV/DeleteRange", field(1, f"{key}-lock/root"))

    def has(self, port, key, suffix):
        if port == "etcd":
            return 2 in fields(self.etcd.call(wire.RANGE, field(1, f"{key}-{suffix}")))
        if port == "zookeeper":
            return self.zookeeper.exists(f"/{key}-{suffix}")
        return cluster.http("GET", f"/v1/tables/t/rows/{key}/{suffix}", timeout=20)[0] != 404


def keep_renewing(caller, callers):
    while callers:
        caller.renew()
        time.sleep(LIFE_SECONDS / 5)


def problems_of(name):
    _, commands, closed = LOSSES[name]
    root, callers = Root(name), {}
    proofs = {"certificate": (name, None), "token": (None, Etcd(cluster).log_in(name, "secret")), "SASL": (None, (name, "secret"))}
    for protocol, proof in closed or WAYS_IN:
        for node in replica, relay:
            port, key = PORTS[protocol], f"{name}.{protocol.__name__}.{proof}.{node}"
            need(root.write(port, key, "old"), "root cannot write")
            caller = callers[port, key] = protocol(cluster, address(name, node, port), *proofs[proof], key)
            if caller.renew:
                in_background(keep_renewing, caller, callers)
    need(all(run() for run in commands), f"the command for {name} failed")

    keeps, is_there = not closed, name != "dropped"
    for (port, key), caller in callers.items():
        if is_there:
            need(root.write(port, key, NEWS), "root cannot write")
            root.unlock(key)
        yield from (f"{key}: {what} was {'refused' if keeps else 'served'}" for what, step in caller.tries.items() if is_served(step) != keeps)
        if is_there and (root.has(port, key, "late") or root.has(port, key, "later")) != keeps:
            yield f"{key}: what its writes were told is not what they did"

    def held():
        return [key for (port, key), caller in callers.items() if caller.renew and root.has(port, key, "held") != keeps]
    if is_there:
        time.sleep(LIFE_SECONDS + 2)
        wait_for(lambda: keeps or not held(), 3 * LIFE_SECONDS)
        yield from (f"{key}: its lease or session was {'lost' if keeps else 'renewed'}" for key in held())
    callers.clear()


def for_each(function, items):
    with ThreadPoolExecutor(len(items)) as pool:
        return list(pool.map(function, items))


enable_auth(cluster, "root's secret")
cluster.ok("PUT", "/v1/tables/t")
cluster.ok("PUT", "/v1/tables/t/feed?retention_ms=3600000")
for name in LOSSES:
    cluster.must("certs", "client", name, "--certs", f"{cluster.dir}/certs")
    add_client(name)
for_each(lambda shard: cluster.must("shard", "move", shard["id"], "n1,n2,n3,n4,n5"), need(wait_for(cluster.status, 20), "no status")["shards"])
problems = [problem for found in for_each(lambda name: list(problems_of(name)), LOSSES) for problem in found]

for name in LOSSES:
    add_client(name)
relay.send(signal.SIGSTOP)
unheard = [(name, run) for name, (_, commands, _) in LOSSES.items() for run in commands]
problems += for_each(lambda it: it[1]() and f"the command for {it[0]} succeeded, though {relay} has not heard of it", unheard)
verdict(problems, "no right outlived its loss")
