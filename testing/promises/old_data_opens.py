#!/usr/bin/env -S python3 -B
"""usage: OLD=... STRATUM=... old_data_opens.py [stopped | killed]

Five nodes of the old program get a split table with an index, a feed, TTL rows, a session's answer and a fencing token; ZooKeeper
nodes with ACLs and sequence counters; etcd keys with a lease and a history; a trimmed bare log; grants; and a backup in a folder.
In one round they are stopped politely. In the other they are killed in mid-write, with acknowledged writes that no store has
flushed. The new program then starts on the same folders. Every node must show every item with the same versions, counters must
only go up, writes must work, the replicas must agree, and the new program must restore the backup that the old one wrote.

Set FIRST_RELEASE=1 if OLD is e51ed8b, whose watch cursors are refused.
DAMAGE is a shell command that runs between the two programs, beside the folders `cluster` and `old-backup`. It shows that this can fail.
"""
import itertools
import json
import os
import re
import signal
import struct
import subprocess
import sys
import time
from urllib.parse import quote

from common import STRATUM, Cluster, clusters, fail, in_background, need, say, sh, succeed, wait_for, wire
from lib import Refused, wait_out
from lib.wire import field, fields, framed, i32, string

OLD = os.path.abspath(need(os.environ.get("OLD"), "set OLD to the earlier program"))
ROUNDS = sys.argv[1:] or ["stopped", "killed"]
need(set(ROUNDS) <= {"stopped", "killed"}, __doc__.splitlines()[0])
need(os.access(OLD, os.X_OK) and os.access(STRATUM, os.X_OK), f"{OLD} and {STRATUM} must both be programs")

T, LOGS, LOG = "/v1/tables/t", "/stratum.log.v1.Logs/", field(1, "l")
DELETE_NODE, GET_DATA, GET_ACL, SET_ACL, SEQUENTIAL, READ = 2, 4, 6, 7, 2, 1
DELETE, COMPACT = (f"/etcdserverpb.KV/{call}" for call in ("DeleteRange", "Compact"))
GRANT, REVOKE, TIME_TO_LIVE = (f"/etcdserverpb.Lease/Lease{call}" for call in ("Grant", "Revoke", "TimeToLive"))
REVISIONS_READ = 1000
OWNERS, LEASE, BRIEF_SECONDS, PATIENCE = ["ada", "grace", "linus"], 4711, 20, 60


def first(message, number, default=0):
    return fields(message).get(number, [default])[0]


def revision_of(answer):
    return first(first(answer, 1, b""), 3)


def prefix(text):
    return field(1, text) + field(2, text[:-1] + chr(ord(text[-1]) + 1))


def put_request(key, value="", lease=0):
    return field(1, key) + field(2, value) + field(3, lease)


class Wrong(Exception):
    """Under the old program this spoils the scene. Under the new one it is a failure."""


def expect(condition, what):
    if not condition:
        raise Wrong(what)
    return condition


class Client:
    """Every frontend of one node. A call that is refused raises Wrong."""

    def __init__(self, cluster, node):
        self.cluster, self.node = cluster, node
        self.kv, self.logs, self.tree = cluster.etcd(node), cluster.tables(node), cluster.zookeeper(node)
        self.zk(wire.AUTH, i32(0) + string("digest") + string("ada:word"))

    def ask(self, method, path, body=None, who="root"):
        """(status, answer). It tries again after the failures that change nothing, and a put or a delete that the old program left in doubt."""
        is_scene = clusters.STRATUM == OLD and method in ("PUT", "DELETE")

        def once():
            self.last = self.cluster.http(method, path, body, node=self.node, who=who, timeout=30)
            return self.last[0] not in (429, 503) and not (is_scene and self.last[0] == 504)
        wait_for(once, 20)
        return self.last

    def http(self, method, path, body=None):
        code, answer = self.ask(method, path, body)
        expect(code in (200, 201), f"{self.node} answers {method} {path[:60]} with {code} {answer}")
        return answer

    def rows(self, path):
        page = self.http("GET", path)
        yield from page["rows"]
        while page.get("next"):
            page = self.http("GET", f"{path}&page={quote(page['next'], safe='')}")
            yield from page["rows"]

    def watch(self, cursor=None):
        """(each partition's changes since the cursor, the next cursor)"""
        text = self.http("GET", f"{T}/watch?once" + (f"&cursor={quote(cursor, safe='')}" if cursor else ""))
        changes = {}
        for line in [text] if isinstance(text, dict) else map(json.loads, text.splitlines()):
            expect("error" not in line, f"the feed ends with {line}")
            if "change" in line:
                changes.setdefault(line["row"]["partition"], []).append(line)
            cursor = line.get("cursor", cursor)
        return changes, cursor

    def zk(self, operation, body):
        error, answer = self.tree.call(operation, body)
        expect(error == 0, f"{self.node} answers ZooKeeper's request {operation} {body[4:30]} with {error}")
        return answer

    def enqueue(self):
        return int(self.zk(wire.CREATE, wire.create("/z/queue/job-", flags=SEQUENTIAL))[-10:])

    def etcd(self, call, request):
        return expect(self.kv.call(call, request), f"{self.node} refuses {call} {request[:30]}")

    def bounds(self):
        expect(wait_for(lambda: self.logs.call(LOGS + "GetBounds", LOG) is not None, 20), f"{self.node} gives no bounds of the bare log")
        bounds = self.logs.call(LOGS + "GetBounds", LOG) or b""
        return first(bounds, 1), first(bounds, 2)

    def append(self, entry):
        stream = self.logs.open(LOGS + "Append")
        self.logs.write(stream, framed(LOG + field(2, entry)), end=True)
        outcome = fields(first(self.logs.read(stream) or b"", 1, b""))
        return expect(outcome.get(1), f"{self.node} takes no entry for the bare log: {outcome}")[0]

    def close(self):
        self.tree.call(wire.CLOSE_SESSION)
        for connection in (self.kv, self.logs, self.tree):
            connection.hang_up()


def look(cluster, node, cursor=None):
    """{(kind, name): all that is known of it}. Without a cursor, the feed and the bare log are left out: a restore has neither."""
    client, seen = Client(cluster, node), {}
    seen["tables", ""] = client.http("GET", "/v1/tables")
    seen["table", "t"] = client.http("GET", T)
    for row in client.rows(f"{T}/rows?limit=100"):
        if row["partition"] not in ("brief", "flight"):
            seen["row", f"{row['partition']}/{row['sort']}"] = row
    for owner in OWNERS:
        seen["index", owner] = sorted((row["partition"], row["sort"], row["version"])
                                      for row in client.rows(f"{T}/indexes/owner/rows?equals={owner}"))
    paths = ["/z"]
    for path in paths:
        answer = client.zk(GET_DATA, string(path) + b"\0")
        seen["znode", path] = answer[4:-68]
        seen["stat", path] = struct.unpack(">qqqqiiiqiiq", answer[-68:])
        seen["acl", path] = client.zk(GET_ACL, string(path))[:-68]
        names = client.zk(wire.GET_CHILDREN, string(path) + b"\0")[4:]
        while names:
            end = 4 + int.from_bytes(names[:4], "big")
            paths.append(f"{path}/{names[4:end].decode()}")
            names = names[end:]
    now = client.etcd(wire.RANGE, prefix("k/"))
    seen["revision", ""] = revision_of(now)
    seen.update({("key", first(pair, 1).decode()): fields(pair) for pair in fields(now).get(2, [])})
    for revision in range(1, min(revision_of(now), REVISIONS_READ) + 1):
        then = client.kv.call(wire.RANGE, prefix("k/") + field(4, revision))
        seen["history", revision] = "refused" if then is None else fields(then).get(2, [])
    lease = fields(client.etcd(TIME_TO_LIVE, field(1, LEASE) + field(2, 1)))
    seen["lease", LEASE] = lease.get(4), sorted(lease.get(5, []))
    seen["grants", ""] = client.http("GET", "/v1/access")
    if cursor:
        seen.update({("feed", name): changes for name, changes in client.watch(cursor)[0].items() if name not in ("brief", "flight")})
        seen["bounds", "l"] = kept, tail = client.bounds()
        stream = client.logs.send(LOGS + "Follow", LOG + field(2, kept) + field(3, tail))
        while message := client.logs.read(stream):
            seen.update({("entry", at): entry for at, entry in enumerate(fields(message).get(2, []), first(message, 1))})
    client.close()
    return seen


def compare(before, after, where):
    wrong = [name for name in {**before, **after} if before.get(name) != after.get(name)]
    if wrong:
        was, now = (str(seen.get(wrong[0], "absent"))[:150] for seen in (before, after))
        raise Wrong(f"{where}, {len(wrong)} of {len(before)} items differ ({', '.join(sorted({kind for kind, _ in wrong}))}): "
                    f"{wrong[0]} was {was}, and is {now}")


class Scene:
    def __init__(self):
        clusters.STRATUM = OLD
        self.cluster = cluster = Cluster(tls=True, shards=1, tune={"threads": 2})
        self.rows, self.keys, self.znodes, self.entries, self.flight, self.highest = {}, {}, {}, {}, {}, {}
        self.backup = f"{cluster.root}/backup"
        os.mkdir(self.backup)
        cluster.must("backup", "start", self.backup, "--ship-every", "1s")
        for command in ["table create t", "table index t owner", "table feed t --keep 1h", "log create l"]:
            cluster.must(*command.split())
        cluster.add_client("billing")
        for command in ["grant billing write table t --prefix p1", "grant billing read kv", "revoke billing read kv"]:
            cluster.must("access", *command.split())
        client = Client(cluster, cluster.nodes[0])
        self.cursor, self.rows_at_cursor = client.watch()[1], {}
        for path in ("/z", "/z/queue", "/z/config"):
            client.zk(wire.CREATE, wire.create(path))
        client.zk(wire.CREATE, wire.create("/z/secret", wire.acl((wire.ALL_RIGHTS, "auth", ""))))
        client.etcd(GRANT, field(1, 3600) + field(2, LEASE))
        client.bounds()

        self.write(0)
        client.etcd(COMPACT, field(1, 5))
        cluster.must("log", "trim", "l", 3)
        cluster.must("log", "seal", "l")
        cluster.must("shard", "split", "s1")
        self.write(1)
        self.session = next(iter(client.http("POST", "/v1/sessions").values()))
        self.first_answer = self.add_once(client)
        expect(self.first_answer[0] == 200, f"an add is answered with {self.first_answer}")
        client.http("PUT", f"{T}/rows/fenced/s?lock=deploy&token=7", {"v": 7})
        client.close()
        self.backed_up, self.highest_backed_up = look(cluster, cluster.nodes[0]), dict(self.highest)
        self.moment = re.search(r"\d{4}-\S+Z", cluster.must("backup", "wait"))[0]
        time.sleep(1)

    def add_once(self, client):
        return client.ask("POST", f"{T}/rows/totals?session={quote(self.session, safe='')}&request=1", [{"sort": "s", "add": {"n": 1}}])

    def rise(self, counter, value):
        expect(value > self.highest.get(counter, -1), f"{counter} went from {self.highest.get(counter)} to {value}")
        self.highest[counter] = value
        return value

    def write(self, wave, entries=6):
        """Makes, changes and deletes some of everything, and notes what was acknowledged. The next wave makes the deleted again."""
        client = Client(self.cluster, self.cluster.nodes[wave % 5])
        for k in range(16):
            for sort, options in [("same", ""), ("gone", ""), (f"w{wave}", "?ttl_ms=3600000" * (k % 2))]:
                key = f"p{k}/{sort}"
                columns = {"owner": OWNERS[(k + wave) % 3], "wave": wave, "real": k + 0.5, "flag": k % 2 == 0, "blob": {"hex": "c0ffee"}}
                version = client.http("PUT", f"{T}/rows/{key}{options}", columns)["version"]
                self.rows[key] = self.rise(f"the version of {key}", version), columns
            client.http("DELETE", f"{T}/rows/p{k}/gone")
            del self.rows[f"p{k}/gone"]

        numbers = [self.rise("the sequence number", client.enqueue()) for _ in range(4)]
        client.zk(DELETE_NODE, string(f"/z/queue/job-{numbers.pop():010}") + i32(-1))  # So no name shows the counter.
        self.znodes.update({f"/z/queue/job-{number:010}": b"" for number in numbers})
        client.zk(wire.CREATE, wire.create(f"/z/w{wave}"))
        for path in ("/z/config", "/z/secret", f"/z/w{wave}"):
            self.znodes[path] = f"wave {wave}".encode()
            stat = struct.unpack(">qqqqi", client.zk(wire.SET_DATA, wire.set_data(path, self.znodes[path]))[:36])
            self.rise("the zxid", stat[1])
            self.rise(f"the version of {path}", stat[4])
        client.zk(SET_ACL, string(f"/z/w{wave}") + wire.acl((READ, "world", "anyone"), (wire.ALL_RIGHTS, "auth", "")) + i32(-1))

        for key, lease in [("k/same", 0), ("k/gone", 0), (f"k/w{wave}", 0), (f"k/leased{wave}", LEASE), ("k/same", 0)]:
            value = f"wave {wave} after {self.highest.get('the revision')}"
            self.keys[key] = self.rise("the revision", revision_of(client.etcd(wire.PUT, put_request(key, value, lease)))), value.encode()
        self.rise("the revision", revision_of(client.etcd(DELETE, field(1, "k/gone"))))
        del self.keys["k/gone"]

        for entry in (f"entry {k} of wave {wave}".encode() for k in range(entries)):
            self.entries[self.rise("the log's position", client.append(entry))] = entry
        client.close()

    def acknowledged(self, node):
        """What a node shows, which must be what the writes were told."""
        seen = look(self.cluster, node, self.cursor)

        def all_of(kind):
            return {name: value for (its, name), value in seen.items() if its == kind}
        rows = {key: (row["version"], row["columns"]) for key, row in all_of("row").items() if key.startswith("p")}
        index = {owner: sorted((*key.split("/"), version) for key, (version, columns) in self.rows.items() if columns["owner"] == owner)
                 for owner in OWNERS}
        fed = {f"{change['row']['partition']}/{change['row']['sort']}": change for changes in all_of("feed").values() for change in changes}
        fed = {key: (it["row"]["version"], it["row"]["columns"]) for key, it in fed.items() if it["change"] == "written" and key.startswith("p")}
        for kind, told, shown in [("row", self.rows, rows), ("index", index, all_of("index")),
                                  ("feed", {key: row for key, row in self.rows.items() if row != self.rows_at_cursor.get(key)}, fed),
                                  ("znode", self.znodes, {path: data for path, data in all_of("znode").items() if path not in ("/z", "/z/queue")}),
                                  ("key", self.keys, {key: (pair[3][0], pair[5][0]) for key, pair in all_of("key").items()}),
                                  ("entry", {at: entry for at, entry in self.entries.items() if at >= 3}, all_of("entry"))]:
            compare(*({(kind, name): value for name, value in it.items()} for it in (told, shown)), f"beside what was acknowledged, on {node}")
        return seen

    def keep_writing(self, node):
        for k in itertools.count():
            code, answer = self.cluster.http("PUT", f"{T}/rows/flight/{node}-{k}", {"v": k}, node=node)
            if code == 200:
                self.flight[f"{node}-{k}"] = answer["version"]
            elif node.has_ended():
                return

    def end_old(self, how):
        cluster = self.cluster
        self.write(2)
        self.expiry = time.monotonic() + BRIEF_SECONDS
        cluster.ok("PUT", f"{T}/rows/brief/s?ttl_ms={BRIEF_SECONDS * 1000}", {"v": 1})
        self.before = self.acknowledged(cluster.nodes[0])
        writers = [in_background(self.keep_writing, node) for node in cluster.nodes]
        expect(wait_for(lambda: len(self.flight) > 25, 20, 0.02), "the last writes are not taken")
        for node in cluster.nodes:
            node.send(signal.SIGKILL if how == "killed" else signal.SIGTERM)
        expect(all(node.has_ended(within=30) for node in cluster.nodes), "a node does not end")
        for writer in writers:
            writer.join()
        cluster.shut_down()
        sh("cp", "-a", self.backup, f"{cluster.root}/old-backup")  # The new program never writes to this one.

    def start_new(self):
        cluster = self.cluster
        clusters.STRATUM = STRATUM
        for node in cluster.nodes:
            node.entry["argv"][0] = STRATUM
        cluster.start(*cluster.nodes)

        def ended():
            return [node for node in cluster.nodes if node.has_ended()]
        wait_for(lambda: ended() or not cluster.unhealthy(), PATIENCE)
        for node in ended():
            raise Wrong(f"{node} does not start on its folder: {node.last_words()}")
        expect(wait_for(lambda: not cluster.unhealthy(), 5), f"after {PATIENCE} s, {cluster.unhealthy()} fail /healthz: {cluster.findings()[:1]}")

    def check_rules(self, cluster):
        """What no listing shows: that ACLs, grants and the fencing token still hold."""
        client, stranger = Client(cluster, cluster.nodes[1]), cluster.zookeeper()
        expect(stranger.call(GET_DATA, string("/z/secret") + b"\0")[0] == wire.NO_AUTH, "a stranger reads /z/secret")
        expect(stranger.call(wire.SET_DATA, wire.set_data("/z/w1"))[0] == wire.NO_AUTH, "a stranger writes /z/w1")
        codes = [client.ask("GET", f"{T}/rows/{partition}/same", who="billing")[0] for partition in ("p1", "p2")]
        expect(codes == [200, 403], f"billing gets {codes} within and beyond its grant")
        expect(cluster.etcd(who="billing").call(wire.RANGE, prefix("k/")) is None, "a right that was revoked is back")
        code = client.ask("PUT", f"{T}/rows/fenced/s?lock=deploy&token=6", {"v": 6})[0]
        expect(code == 409, f"a write with an earlier fencing token gets {code}")
        client.close()

    def replace_cursor(self, client):
        """The cursors of e51ed8b name no cluster, and must be refused. The feed is then judged from a new one on."""
        code, _ = client.ask("GET", f"{T}/watch?once&cursor={quote(self.cursor, safe='')}")
        expect(code == 410, f"a cursor of the first release gets {code}")
        self.cursor, self.rows_at_cursor = client.watch()[1], dict(self.rows)
        self.before = {name: value for name, value in self.before.items() if name[0] != "feed"}

    def check_new(self):
        cluster = self.cluster
        client = Client(cluster, cluster.nodes[2])

        def has_expired():
            is_gone = client.ask("GET", f"{T}/rows/brief/s")[0] == 404
            expect(not is_gone or time.monotonic() > self.expiry - 0.1, "a row is gone before its TTL")
            return is_gone
        if os.environ.get("FIRST_RELEASE"):
            self.replace_cursor(client)
        for node in cluster.nodes:
            compare(self.before, look(cluster, node, self.cursor), f"on {node}")
            has_expired()
        flight = {row["sort"]: row["version"] for row in client.rows(f"{T}/rows/flight?limit=100")}
        lost = [key for key, version in self.flight.items() if flight.get(key) != version]
        expect(not lost, f"{len(lost)} of the last {len(self.flight)} acknowledged writes are lost or have other versions")
        answer = self.add_once(client)
        expect(answer == self.first_answer, f"a retry gets {answer}, where the first try got {self.first_answer}")
        self.check_rules(cluster)

        self.write(3)
        self.rise("the revision", revision_of(client.etcd(REVOKE, field(1, LEASE))))
        self.keys = {key: value for key, value in self.keys.items() if "leased" not in key}
        for node in cluster.nodes:
            self.acknowledged(node)
        client.close()
        expect(wait_for(has_expired, BRIEF_SECONDS + 20), "a row with a TTL from before does not expire")
        check_health(cluster)
        for command in [("wait",), ("verify", self.backup), ("verify", self.backup, "--at", self.moment)]:
            code, text = cluster.cli("backup", *command)
            expect(code == 0, f"the backup does not go on: {command[0]} says {text[-200:]}")
        cluster.shut_down()

    def check_restore(self):
        try:
            restored = Cluster(second=True, tls=True, tune={"threads": 2},
                               command=("restore", f"{self.cluster.root}/old-backup", "--at", self.moment))
        except Refused as refusal:
            raise Wrong(f"the old backup is refused: {str(refusal)[-250:]}") from None
        expect(wait_for(lambda: not restored.unhealthy(), PATIENCE), "the restored cluster is not healthy")
        for node in restored.nodes:
            seen = look(restored, node)
            # The revision leaps past all that the old cluster gave out, and those in between are refused.
            revision, lost = seen["revision", ""], range(self.backed_up["revision", ""] + 1, REVISIONS_READ + 1)
            expect(revision > self.highest["the revision"], f"after a restore, {node} is back at revision {revision}")
            leap = {("revision", ""): revision, **{("history", it): "refused" for it in lost}}
            compare({**self.backed_up, **leap}, seen, f"after a restore, on {node}")
        restored.add_client("billing")
        self.check_rules(restored)
        # Tokens go on past the lost ones too. Only a znode's own counters go back.
        own_counters = {name: value for name, value in self.highest_backed_up.items() if "/z/" in name or "sequence" in name}
        self.cluster, self.highest = restored, {**self.highest, **own_counters}
        self.write(4, entries=0)  # A backup has no bare logs.
        check_health(restored)
        restored.shut_down()


def check_health(cluster):
    ailments = wait_out(cluster.ailments, PATIENCE, 1)
    expect(not ailments, ailments)


counts = []
for how in ROUNDS:
    try:
        scene = Scene()
        scene.end_old(how)
    except (Wrong, Refused, OSError) as wrong:
        need(False, f"with the old program, {wrong}")
    say(f"the old program was {how}, with {len(scene.before)} items and {len(scene.flight)} last writes")
    if damage := os.environ.get("DAMAGE"):
        need(subprocess.run(damage, shell=True, cwd=scene.cluster.root).returncode == 0, "DAMAGE failed")
    try:
        scene.start_new()
        scene.check_new()
        say("the new program has them all, and takes writes")
        scene.check_restore()
        say(f"it restored the {len(scene.backed_up)} items of the old backup")
    except (Wrong, OSError) as wrong:
        fail(f"after the old program was {how}: {wrong}")
    counts.append(f"{len(scene.before) + len(scene.flight)} items after it was {how}")
succeed(f"the new program has all of the old one's data ({', '.join(counts)}), goes on from there, and restores its backup")
