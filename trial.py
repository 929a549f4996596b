#!/usr/bin/env -S python3 -B
"""A follower is down for 20 s of a flood, and returns. The rate is that of the commands that the leader applies."""
import json, os, re, subprocess, sys, time
SHARED = os.environ.get("SHARED", "../shared")
sys.path.insert(0, f"{SHARED}/storage")
from rig import env, fill, metric, offer, say, start, verify, in_background
ROWS, RATE, DOWN, PATIENCE = env("ROWS", 2_000_000), env("RATE", 250_000), env("DOWN", 20), env("PATIENCE", 35)
cluster = start(env("NODES", 5), **({"absence_max": "2s"} if env("SMALL", 0) else {}))
cluster.memory_gb = 16
leader, _, followers = cluster.roles()
victim = followers[-1]
def applied():
    for _ in range(5):
        code, text = cluster.http("GET", "/metrics", node=leader, timeout=3)
        if code == 200:
            found = re.search(r'^stratum_\w*appl\w*{[^}]*"table"[^}]*} (\d+)$', text, re.M)
            return int(found[1]) if found else 0, time.monotonic()
    return 0, time.monotonic()
rate = lambda a, b: (b[0] - a[0]) / (b[1] - a[1])
if env("REFEREE", 0):
    work = json.load(open(f"{SHARED}/referee/workloads/flood.json"))
    work["table"]["partitions"] = ROWS // 10
    work["phases"][0].update(seconds=12 + DOWN + PATIENCE, rate=RATE)
    json.dump(work, open(f"{cluster.root}/w.json", "w"))
    load = cluster.spawn(f"{SHARED}/referee/run", "load", f"{cluster.root}/w.json", "--cluster", cluster.json, "--promises-only", output="referee.log")
    while applied()[0] < ROWS // 10 * 1 and load.poll() is None:
        time.sleep(0.2)
    while "phase" not in cluster.output("referee.log") and applied()[0] < ROWS + RATE and load.poll() is None:
        time.sleep(0.2)
else:
    fill(cluster, ROWS)
    from rig import Bench, CORES
    load = Bench(cluster, CORES, "--keys", ROWS, "--no-load", "--filled", "--rate", RATE, "--seconds", 300, "--warm-up", 0, "--threads", 4, "--zipf", 0, "--reads", 0)
time.sleep(2)
a = applied(); time.sleep(7); b = applied()
cluster.kill(victim)
time.sleep(DOWN)
c = applied()
victim.start()
began, marks, stamp = time.monotonic(), [c], time.time()
def sample():
    while True:
        time.sleep(3); marks.append(applied())
in_background(sample)
def kill_donor():
    while not (m := re.search(r"snapshot of (\d+) bytes from (\w+)", open(victim.log).read())):
        time.sleep(0.1)
    size = lambda: int(subprocess.getoutput(f"du -sb {victim.data}/stores 2>/dev/null | cut -f1") or 0)
    base = size()
    while size() - base < int(m[1]) / 2:
        time.sleep(0.2)
    donor = cluster.node(m[2])
    cluster.kill(donor); say("killed", donor, f"at {time.monotonic() - began:.0f}")
    time.sleep(3); donor.start()
if env("DONOR_DIES", 0):
    in_background(kill_donor)
while (behind := cluster.unhealthy(victim)) and time.monotonic() - began < PATIENCE:
    time.sleep(0.1)
d = applied()
took = time.monotonic() - began
time.sleep(min(6, max(0, PATIENCE - took)))
print(f"ROWS {ROWS} healthy {not behind} {took:.1f}s; all up {rate(a, b)/1e3:.0f}k down {rate(b, c)/1e3:.0f}k meanwhile {rate(c, d)/1e3:.0f}k; later unhealthy {cluster.unhealthy()}; snaps {metric(cluster, victim, 'snapshots_installed')}")
print("k/3s", *[round(rate(x, y) / 1e3) for x, y in zip(marks, marks[1:])][:30], "drainwait", *[round(metric(cluster, n, "drain_wait_seconds") or 0) for n in cluster.nodes], subprocess.getoutput(f"df -h --output=used {cluster.dir} | tail -1").strip())
events = []
for line in open(victim.log, errors="replace"):
    if (t := re.search(r"(\d\d):(\d\d):(\d\d\.\d)", line)) and (m := re.search(r"snapshot of (\d+)|fetching (\d+) bytes|(rest comes.*|does not gain|no snapshot.{0,60}|has started|play.{0,12})", line)):
        at = (int(t[1]) * 3600 + int(t[2]) * 60 + float(t[3]) - stamp % 86400)
        if at > 0:
            events.append(f"{at:.1f}:" + (f"S{int(m[1]) >> 20}" if m[1] else f"+{int(m[2]) >> 20}" if m[2] else m[3][-26:]))
text = " ".join(events)
print(text if len(text) < 420 else text[:200] + " ... " + text[-200:])
if env("CHECK", 1):
    if env("REFEREE", 0):
        load.wait(); print("referee", load.returncode, cluster.output("referee.log").strip().splitlines()[-1][:150])
        if env("SMALL", 0): print(cluster.output("referee.log"))
    else:
        load.stop(); print("wrong", sum(it.wrong for it in load.seconds)); time.sleep(2); verify(cluster)
