#!/usr/bin/env -S python3 -B
"""usage: OLD=PROGRAM release_opens_whole.py [NODES]

CHANGELOG.md: folders and backups of the last release open in this one. This has what old_data_opens.py leaves out: users, roles,
passwords and a token; two instances; a live session with ephemeral nodes; TTL nodes and containers; and large rows with two indexes,
TTLs and a feed. The nodes are upgraded in turn. Then the backup that the old program wrote is restored, whole and as one instance.
AT_ONCE=1 is for 0.7.0: all nodes are stopped for the upgrade, and its backup has no sealed passwords.
CONTROL=1 deletes a role before the comparison, which must then fail.
"""
import json
import os
import re
import signal
import subprocess
import sys
import time
from pathlib import Path
from urllib.parse import quote

from common import STRATUM, Cluster, clusters, in_background, need, say, sh, verdict, wait_for, wire
from lib.security_logins import GET_DATA, PING, Session, add_user, b64, enable_auth, gateway, must_gateway
from lib.wire import i64, string

clusters.STRATUM = os.path.abspath(need(os.environ.get("OLD"), "set OLD to the program of the last release"))
TUNE, T, LOGIN, problems = {"store_memory_mib": 32, "threads": 2}, "/v1/tables/t", {"STRATUM_LOGIN": "root:secret"}, []
cluster = Cluster(nodes=int((sys.argv[1:] or [5])[0]), shards=2, tune=TUNE)
backup = f"{cluster.root}/backup"
os.mkdir(backup)
for command in [f"backup start {backup} --ship-every 1s", "instance create kv staging --port 23790", "instance create namespace kafka --port 21810",
                "table create t", "table index t a", "table index t b", "table feed t --keep 1h"]:
    cluster.must(*command.split())
cursor = cluster.ok("GET", f"{T}/watch?once")
cursor = (cursor if isinstance(cursor, dict) else json.loads(cursor.splitlines()[-1]))["cursor"]


def write_rows(cluster, wave):
    for k in range(60):
        path = f"{T}/rows/p{k}/s" + "?ttl_ms=3600000" * (k % 3 == wave % 3)
        if k % 7 == wave:
            cluster.ok("DELETE", f"{T}/rows/p{k}/s")
        elif k % 5 != wave:
            cluster.ok("PATCH" if k % 2 else "PUT", path, {"a": (k + wave) % 4, "b": f"b{wave}", "pad": "x" * [10, 9000, 40000][(k + wave * k // 4) % 3]})


def indexes_differ(cluster):
    def rows(path):
        page = cluster.ok("GET", path)
        return page["rows"] + (rows(f"{path.split('&')[0]}&page={quote(page['next'], safe='')}") if page.get("next") else [])
    found = [sorted(rows(f"{T}{path}?limit=20"), key=lambda it: it["partition"]) for path in ("/rows", "/indexes/a/rows", "/indexes/b/rows")]
    return found[0], found[0] != found[1] or found[0] != found[2]


def token(cluster, name, password):
    answer = wait_for(lambda: (it := gateway(cluster, "auth/authenticate", {"name": name, "password": password}))[0] == 200 and it, 15)
    return answer and answer[1]["token"]


def look(cluster, staging=23790, kafka=21810):
    root, ada, seen = token(cluster, "root", "secret"), token(cluster, "ada", "ada's"), {}

    def ask(path, token=root, address=None, **body):
        code, answer = gateway(cluster, path, body, token=token, address=address)
        return code, {key: value for key, value in answer.items() if key not in ("header", "TTL")} if code == 200 else None
    seen["rows"], seen["indexes differ"] = indexes_differ(cluster)
    seen["users"] = ask("auth/user/list"), ask("auth/user/get", name="ada"), ask("auth/role/list"), ask("auth/role/get", role="app")
    seen["rights"] = [ask("kv/range", it, key=b64(key))[0] == 200 for it in (ada, None) for key in ("app/1", "other")]
    for name, address in [("default", None), ("staging", ("127.66.104.1", staging))]:
        seen[name] = ask("kv/range", address=address, key=b64("\0"), range_end=b64("\0")), ask("lease/timetolive", address=address, ID=7, keys=True)
    for name, address in [("tree", None), ("kafka", ("127.66.104.1", kafka))]:
        session = Session(cluster, address=address)
        seen[name] = [session.call(GET_DATA, string("/private") + b"\0")[0], session.log_in("ada", "ada's")]
        seen[name] += [session.call(GET_DATA, string(path) + b"\0") for path in ("/private", "/ephemeral", "/ttl", "/box", "/box/in")]
        session.call(wire.CLOSE_SESSION)
    return seen


def compare(before, after, where):
    problems.extend(f"{where}, {name} was {str(before[name])[:300]}, and is {str(after[name])[:300]}" for name in before if before[name] != after[name])


def keep_alive(session, address):
    while is_running:
        try:
            session.call(PING)
        except OSError:
            try:
                session = Session(cluster, address=address, resume=(session.id, session.password))
            except OSError:
                pass
        time.sleep(0.5)


write_rows(cluster, 0), write_rows(cluster, 1)
add_user(cluster, "ada", "ada's")
must_gateway(cluster, "auth/role/add", {"name": "app"})
must_gateway(cluster, "auth/role/grant", {"name": "app", "perm": {"permType": "READWRITE", "key": b64("app/"), "range_end": b64("app0")}})
must_gateway(cluster, "auth/user/grant", {"user": "ada", "role": "app"})
is_running, host = True, cluster._address(None, "http")[0]
need(host == "127.66.104.1", "BASE_PORT must be the default")
for address in (None, (host, 23790)):
    must_gateway(cluster, "lease/grant", {"ID": 7, "TTL": 3600}, address=address)
    for key, lease in [("app/1", 7), ("app/2", 0), ("other", 7), ("app/1", 7)]:
        must_gateway(cluster, "kv/put", {"key": b64(key), "value": b64(str(address)), "lease": lease}, address=address)
for address in (None, (host, 21810)):
    session = Session(cluster, address=address, seconds=40)
    need(session.log_in("ada", "ada's"), "ada cannot log in")
    made = [session.call(wire.CREATE, wire.create("/private", wire.acl((31, "sasl", "ada"))))[0], session.call(wire.CREATE, wire.create("/ephemeral", flags=1))[0],
            session.call(21, wire.create("/ttl", flags=5) + i64(3600_000))[0], session.call(19, wire.create("/box", flags=4))[0],
            session.call(wire.CREATE, wire.create("/box/in"))[0], session.call(21, wire.create("/brief", flags=5) + i64(30_000))[0]]
    need(not any(made), f"nodes were not made: {made}")
    in_background(keep_alive, session, address)
enable_auth(cluster, "secret")
cluster.env.update(LOGIN)
old_token, before = token(cluster, "ada", "ada's"), look(cluster)
need(before["rights"] == [True, False, False, False] and before["tree"][:2] == [-102, True] and not before["indexes differ"], before["rights"])
need(before["staging"][0][1]["count"] == "3" and before["kafka"][3][0] == 0, "the instances lack their data")
moment = re.search(r"\d{4}-\S+Z", cluster.must("backup", "wait"))[0]
time.sleep(1), sh("cp", "-a", backup, f"{backup}-old")

clusters.STRATUM = STRATUM
if AT_ONCE := os.environ.get("AT_ONCE"):
    cluster.upgrade_at_once(*cluster.nodes)
for node in [] if AT_ONCE else cluster.nodes:
    node.stop(signal.SIGTERM)
    node.entry["argv"][0] = STRATUM
    node.start()
    need(wait_for(lambda: not cluster.unhealthy(), 60), f"not healthy after the upgrade of {node}")
    if node in cluster.nodes[:3]:
        compare(before, look(cluster), f"after {node}'s upgrade")
time.sleep(15)
if os.environ.get("CONTROL"):
    must_gateway(cluster, "auth/role/delete", {"role": "app"}, token=token(cluster, "root", "secret"))
compare(before, look(cluster), "after the upgrade")
say("the old token:", gateway(cluster, "kv/range", {"key": b64("app/1")}, token=old_token)[0])
problems.append(not wait_for(lambda: not Session(cluster).exists("/brief"), 40, 2) and "a TTL node from before does not expire")
changes = [json.loads(line) for line in cluster.ok("GET", f"{T}/watch?once&cursor={quote(cursor, safe='')}").splitlines() if '"change"' in line]
fed = {it["row"]["partition"]: it for it in changes}
problems.append([it["row"] for _, it in sorted(fed.items()) if it["change"] == "written"] != before["rows"] and "the feed does not give the rows")
for wave in (2, 3, 4):
    write_rows(cluster, wave)
    problems.append(indexes_differ(cluster)[1] and "after more writes, an index differs from the rows")
cluster.must("instance", "restore", "staging", f"{backup}-old", "--at", moment, "--to", "again", "--port", 23795)
problems.append(look(cluster, staging=23795)["staging"] != before["staging"] and "a restored instance differs")
problems.append(cluster.cli("shard", "verify")[0] != 0 and "the replicas differ")
is_running = False
secret = need(re.search(r'^secret = "(.*)"', Path(cluster.dir, "n1.toml").read_text(), re.MULTILINE), "the config has no secret")[1]
cluster.shut_down()

restored = Cluster(tune=TUNE, command=("restore", f"{backup}-old", "--at", moment), env=LOGIN)
need(wait_for(lambda: not restored.unhealthy(), 60), "the restored cluster is not healthy")
# docs/backup.md: a cluster with another secret needs the old one for SASL.
if not AT_ONCE:
    unsealing = subprocess.run([STRATUM, "access", "--cluster", restored.json, "unseal"], input=secret, env=restored.env, capture_output=True, text=True)
    need(unsealing.returncode == 0, f"`access unseal` failed: {unsealing.stderr}")
compare(before, look(restored), "after a restore")
for wave in (2, 3, 4):
    write_rows(restored, wave)
    problems.append(indexes_differ(restored)[1] and "after a restore and more writes, an index differs from the rows")
problems.append(not wait_for(lambda: not Session(restored).exists("/ephemeral"), 70, 2) and "a restored session does not expire")
verdict(problems, "users, instances, sessions, leases, TTLs, indexes and the feed are whole after an upgrade and after a restore")
