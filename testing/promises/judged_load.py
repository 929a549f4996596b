"""A load on a table and on the namespace whose every answer is judged as it comes."""
import itertools
import random
import struct
import threading
import time

from common import in_background, need, wire

GET_DATA, NO_NODE, BAD_VERSION = 4, -101, -103


class Register:
    """It has one writer, who repeats a write until it is answered. So any reader knows what it may hold."""

    def __init__(self, name):
        self.name, self.sent, self.shown, self.lock = name, 0, 0, threading.Lock()

    def value(self, number):
        return f"{self.name}:{number}:" * 20 if number else ""

    def show(self, number):
        with self.lock:
            self.shown = max(self.shown, number)


class JudgedLoad:
    """No read may be stale, torn or damaged, no write may take effect twice or on another version, and a retry gets the first answer."""

    def __init__(self, cluster, pause=0.02):
        self.cluster, self.pause, self.is_running, self.wrong, self.reads = cluster, pause, True, [], 0
        self.partitions, self.znodes = ([Register(f"{kind}{i}") for i in range(3)] for kind in "pz")
        cluster.ok("PUT", "/v1/tables/judged")
        for znode in self.znodes:
            need(cluster.zookeeper().call(wire.CREATE, wire.create(f"/{znode.name}"))[0] == 0, "a node cannot be made")
        self.threads = [in_background(self._write_rows, it) for it in self.partitions]
        self.threads += [in_background(self._write_znode, it) for it in self.znodes]
        self.threads += [in_background(self._keep_reading, node) for node in cluster.nodes]

    def problem(self):
        """Stops, and reads everything back on every node. Says what was wrong, if anything."""
        self.is_running = False
        for thread in self.threads:
            thread.join()
        for node in self.cluster.nodes:
            session = self.cluster.zookeeper(node)
            if not all([*(self._scan(it, node) for it in self.partitions), *(self._get_znode(it, node, session) for it in self.znodes)]):
                self.wrong.append(f"{node} does not read everything back")
        need(self.wrong or all(it.shown >= 10 for it in self.partitions + self.znodes), "the judged load was hardly served")
        return self.wrong and f"{len(self.wrong)} answers were wrong, such as: {self.wrong[0]}"

    def _judge(self, register, node, floor, number, values):
        self.reads += 1
        if not floor <= number <= register.sent or set(values) != {register.value(number)}:
            self.wrong.append(f"{node} showed write {number} of {register.name} as {values!r:.200}, after write {floor} of {register.sent}")
        register.show(number)
        return True

    def _post(self, path, body):
        return self.cluster.http("POST", path, body, node=random.choice(self.cluster.nodes))

    def _write_rows(self, partition):
        session, version = self.cluster.ok("POST", "/v1/sessions")["session"], 0
        rows = f"/v1/tables/judged/rows/{partition.name}"
        for number in itertools.count(1):
            put, partition.sent = {"v": partition.value(number)}, number
            write = (f"{rows}?session={session}&request={number}&settled_below={number}",
                     [{"sort": "a", "if_version": version, "put": put}, {"sort": "b", "put": put}, {"sort": "count", "add": {"n": 1}}])
            while (answer := self._post(*write))[0] in (0, 429, 503, 504):
                if not self.is_running:
                    return
                time.sleep(0.05)
            if answer[0] != 200 or answer[1]["version"] <= version or answer[1]["rows"][-1]["columns"] != {"n": number}:
                return self.wrong.append(f"write {number} of {partition.name}, after version {version}, was told {answer}")
            partition.show(number)
            if number % 10 == 0:
                if (again := self._post(*write)) != answer and again[0] not in (0, 429, 503, 504):
                    self.wrong.append(f"a write was told {answer}, and its retry {again}")
                if self._post(rows, [{"sort": "a", "if_version": version, "put": put}])[0] == 200:
                    self.wrong.append(f"a write to {partition.name} won over an old version")
            version = answer[1]["version"]
            if not self.is_running:
                return
            time.sleep(self.pause)

    def _write_znode(self, znode):
        session, is_in_doubt = None, False
        while self.is_running:
            znode.sent = znode.sent + (not is_in_doubt)
            try:
                session = session or self.cluster.zookeeper(random.choice(self.cluster.nodes), timeout=5)
                error, _ = session.call(wire.SET_DATA, wire.string(f"/{znode.name}") + wire.string(znode.value(znode.sent)) + wire.i32(znode.sent - 1))
            except OSError:
                error = None
            if error == BAD_VERSION and not is_in_doubt:
                return self.wrong.append(f"{znode.name} is not at version {znode.sent - 1}")
            if is_in_doubt := error not in (0, BAD_VERSION):
                session = None
            else:
                znode.show(znode.sent)
            time.sleep(self.pause)

    def _keep_reading(self, node):
        session = None
        while self.is_running:
            self._scan(random.choice(self.partitions), node)
            self._get_row(random.choice(self.partitions), node)
            try:
                session = session or self.cluster.zookeeper(node, timeout=5)
                session = self._get_znode(random.choice(self.znodes), node, session) and session
            except OSError:
                session = None
            time.sleep(self.pause)

    def _scan(self, partition, node):
        floor = partition.shown
        status, page = self.cluster.http("GET", f"/v1/tables/judged/rows/{partition.name}", node=node)
        if status == 200 and not page.get("next"):
            rows = {row["sort"]: row["columns"] for row in page["rows"]}
            return self._judge(partition, node, floor, rows.get("count", {}).get("n", 0), [rows.get(it, {}).get("v", "") for it in "ab"])

    def _get_row(self, partition, node):
        floor = partition.shown
        status, row = self.cluster.http("GET", f"/v1/tables/judged/rows/{partition.name}/a", node=node)
        if status in (200, 404):
            value = row.get("columns", {}).get("v", "")
            number = "".join(value.split(":")[1:2])
            self._judge(partition, node, floor, int(number) if number.isdigit() else 0, [value])

    def _get_znode(self, znode, node, session):
        floor = znode.shown
        error, reply = session.call(GET_DATA, wire.string(f"/{znode.name}") + b"\0")
        if error == NO_NODE:
            self.wrong.append(f"{node} does not know /{znode.name}")
        if error == 0:
            length = max(0, struct.unpack_from(">i", reply)[0])
            version, = struct.unpack_from(">i", reply, 4 + length + 32)  # It follows two zxids and two times.
            return self._judge(znode, node, floor, version, [reply[4:4 + length].decode(errors="replace")])
