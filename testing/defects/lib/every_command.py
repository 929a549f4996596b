"""Every kind of command of the three databases, also those that are refused, and those that take many steps.

The answers are not judged. What matters is that every build applies them alike.
"""
import json
import time
from collections import Counter
from pathlib import Path

from . import wire
from .compat_clients import COMPACT, DELETE, DELETE_NODE, LOCK, REVOKE, Etcd, Session, prefix, put_request
from .false_clocks import CREATE_TTL, WITH_TTL
from .script import need, say, wait_for
from .wire import EPHEMERAL, field, i32, i64, string

SEQUENTIAL, CONTAINER = 2, 4
SET_ACL, CHECK, CREATE_CONTAINER = 7, 13, 19


class EveryCommand:
    """Sends them through one node. `name` keeps its tables, such as `name`-t, and its znodes apart from another's."""

    def __init__(self, cluster, node, name):
        self.cluster, self.node, self.name, self.answers = cluster, node, name, Counter()

    def table(self, method, path, body=None):
        self.answers[self.cluster.http(method, f"/v1/tables/{self.name}-{path}", body, node=self.node, timeout=20)[0]] += 1

    def command(self, *words):
        """An early release lacks some."""
        code, said = self.cluster.cli(*words)
        if code != 0:
            say(*words[:2], "failed:", said[-200:])

    def connect(self, seconds=40):
        return Etcd(self.cluster._address(self.node, "etcd")), Session(self.cluster._address(self.node, "zookeeper"), seconds)

    def rows(self, name, wave):
        for k in range(40):
            path = f"{name}/rows/p{k % 13}/s{k}" + f"?ttl_ms={[1500, 4000, 3_600_000][k % 3]}" * (k % 4 == wave % 4)
            columns = {"a": (k + wave) % 4, "b": f"b{wave}", "pad": "x" * [10, 10, 9000, 40_000][(k + wave * k // 4) % 4]}
            self.table("DELETE", path.split("?")[0]) if k % 7 == wave % 7 else self.table("PATCH" if k % 2 else "PUT", path, columns)
        session = self.cluster.ok("POST", "/v1/sessions")["session"]
        for request in (1, 2, 2, 3, 1, 4):
            self.table("POST", f"{name}/rows/sums?session={session}&request={request}&settled_below={max(1, request - 2)}",
                       [{"sort": "first", "if_version": 0, "put": {"a": 1}}] * (request == 3) + [{"sort": "n", "add": {"n": request}}])
        for token in (wave + 5, wave + 4, wave + 6):
            self.table("PUT", f"{name}/rows/fenced/s?lock=lock{wave % 2}&token={token}", {"a": token})
        self.table("POST", f"{name}/rows/many", [{"sort": f"s{k}", "put": {"a": k}, "ttl_ms": 1500} for k in range(300)])

    def tables(self):
        for name in ("t", "u"):
            self.cluster.must("table", "create", table := f"{self.name}-{name}")
            self.command("table", "feed", table, "--keep", "1h" if name == "t" else "5s")
            self.rows(name, 0)
            self.command("table", "index", table, "a")
            self.command("table", "index", table, "b")
            self.rows(name, 1)
            self.rows(name, 2)
        self.table("DELETE", "u/indexes/b")
        end = int(time.time() * 1000) + 4000
        lines = (json.dumps({"partition": f"i{k}", "sort": "s", "columns": {"a": k}, "expires_at_ms": end}) for k in range(20))
        Path(self.cluster.root, f"{self.name}.jsonl").write_text("\n".join(lines) + "\n")
        self.command("table", "import", f"{self.name}-t", f"{self.name}.jsonl")

    def transactions(self):
        """With conditions on values, and global indexes."""
        table = f"{self.name}-g"
        self.cluster.must("table", "create", table)
        session = self.cluster.ok("POST", "/v1/sessions")["session"]

        def transact(request, *parts, options=""):
            body = [{"table": name, "partition": partition, "mutations": [{"sort": "s", **change}], "gets": ["s"]} for name, partition, change in parts]
            self.answers[self.cluster.http("POST", f"/v1/transactions?session={session}&request={request}{options}", body, node=self.node, timeout=20)[0]] += 1

        for k in range(20):
            self.table("PUT", f"g/rows/p{k}/s", {"mail": f"m{k}", "city": k % 3, "left": 2})
        self.command("table", "index", table, "mail", "--unique")
        self.command("table", "index", table, "city", "--global")
        for k in range(20):
            self.table("PATCH", f"g/rows/p{k}/s", {"mail": f"m{k + 18}", "city": k % 4})
            self.table("POST", f"g/rows/p{k % 4}", [{"sort": "s", "add": {"left": -1}, "if": [["left", ">=", 1]]}])
        for k in (1, 2, 2, *range(3, 12)):
            debit = (table, f"p{4 + k % 3}", {"add": {"left": -1}, "if": [["left", ">=", 1]]})
            transact(k, debit, (table, f"p{k + 7}", {"add": {"left": 1}}), (f"{self.name}-t", f"paid{k}", {"put": {"a": k}, "ttl_ms": 1500}))
        for k, token in enumerate((7, 6, 8), 12):
            transact(k, (table, "p19", {"delete": True}), (table, f"new{k}", {"put": {"mail": "moved"}}), options=f"&lock=moves&token={token}")
        self.command("table", "index", table, "city", "--global", "--drop")

    def keys(self):
        etcd, _ = self.connect()
        etcd.put_many([f"large/{k}" for k in range(9000)], "v")
        etcd.put_many([f"leased/{k:0600}" for k in range(2200)], "v", revoked := etcd.grant(600))
        etcd.put_many([f"brief/{k}" for k in range(2100)], "v", etcd.grant(3))
        etcd.call(REVOKE, field(1, revoked))
        etcd.delete_prefix("large/")
        etcd.call(COMPACT, field(1, etcd.put("large/1", "again")))
        for wave in range(3):
            etcd.put_many([f"big/{wave}{k}" for k in range(30)], str(wave) * 30_000)
        etcd.call(COMPACT, field(1, etcd.delete_prefix("big/")[1]))
        for version in (0, 0, 1):
            compare = field(1, field(2, 0) + field(3, "guarded") + field(4, version))
            etcd.call(wire.TXN, compare + field(2, field(2, put_request("guarded", "won"))) + field(3, wire.op_range(prefix("kept/"))))
        etcd.call(wire.TXN, wire.txn(wire.nested([wire.op_put(f"nested/{k}") for k in range(100)])))
        etcd.call(DELETE, prefix("nested/1") + field(3, 1))
        etcd.call(LOCK, field(1, "lock") + field(2, etcd.grant(3)))
        etcd.put("moved", "v", etcd.grant(3))
        etcd.put("moved", "v", etcd.grant(600))

    def nodes(self):
        (_, session), root = self.connect(), f"/{self.name}"
        session.make_many([root, f"{root}/app", f"{root}/app/queue", f"{root}/wide", f"{root}/held"])
        for flags in (SEQUENTIAL, SEQUENTIAL | EPHEMERAL, SEQUENTIAL):
            session.make(f"{root}/app/queue/item-", flags)
        session.call(wire.AUTH, i32(0) + string("digest") + string("ada:secret"))
        session.make(f"{root}/app/private", rights=wire.acl((wire.ALL_RIGHTS, "auth", "")))
        session.call(SET_ACL, string(f"{root}/app/queue") + wire.acl((5, "world", "anyone"), (wire.ALL_RIGHTS, "auth", "")) + i32(-1))
        session.call(CREATE_CONTAINER, wire.create(f"{root}/app/box", flags=CONTAINER))
        session.call(wire.ADD_WATCH, string(f"{root}/app/box/in") + i32(0))
        session.make(f"{root}/app/box/in")
        session.call(DELETE_NODE, string(f"{root}/app/box/in") + i32(-1))
        session.call(CREATE_TTL, wire.create(f"{root}/app/ttl", flags=WITH_TTL) + i64(1500))
        session.call(wire.SET_DATA, wire.set_data(f"{root}/app/ttl", "renewed"))
        session.call(wire.MULTI, wire.multi(CHECK, [string(f"{root}/app") + i32(0), string(f"{root}/app") + i32(7)]))
        session.make("/zookeeper/quota/app")
        session.call(wire.SET_DATA, wire.set_data(f"{root}/wide", "w" * 200))
        session.call(wire.MULTI, wire.multi(wire.CREATE, [wire.create(f"{root}/wide/{k}") for k in range(6000)]))
        session.call(wire.MULTI, wire.multi(DELETE_NODE, [string(f"{root}/wide/{k}") + i32(-1) for k in range(5950)]))
        for ends_by_itself in (False, True):
            _, holder = self.connect(seconds=4)
            paths = [f"{root}/held/{ends_by_itself}-{k:0400}" for k in range(4000)]
            for i in range(0, len(paths), 500):
                holder.call(wire.MULTI, wire.multi(wire.CREATE, [wire.create(path, flags=EPHEMERAL) for path in paths[i:i + 500]]))
            holder.hang_up() if ends_by_itself else holder.send(wire.CLOSE_SESSION)
            need(wait_for(lambda: session.make(paths[-1]) == 0, 30, 0.001), "a session does not end")

    def lives(self, name):
        etcd, session = self.connect()
        self.rows("t", len(name))
        etcd.put(name, "v", etcd.grant(2))
        for ttl in (1500, 600_000):
            session.call(CREATE_TTL, wire.create(f"/{self.name}/{name}{ttl}", flags=WITH_TTL) + i64(ttl))
        session.call(wire.CLOSE_SESSION)
