#!/usr/bin/env -S python3 -B
"""docs/global-indexes.md: what clients are told is true at some instant of their call, through faults, splits, builds and quotas.

A partition has an indexed row, which comes and goes, and a row that counts its writes. Every write names the count that it follows.
So serial_order.py can judge the record, and it is known when a row may have had a value, and when it must have.
"""
import collections
import itertools
import math
import random
import signal
import time

from common import SMALL, Cluster, await_health, in_background, need, say, sh, verdict, wait_for
from lib.log_faults import cut_off, private_network
from serial_order import Access, Call, violation

ROWS, EMAILS, TEAMS = [f"r{number}" for number in range(30)], 45, 3
private_network()
cluster = Cluster(nodes=6, shards=2, tune=SMALL)
cluster.ok("PUT", "/v1/tables/t?shards=2")
cluster.must("table", "index", "t", "email", "--unique")
calls, duplicates, look_ups, team_look_ups, problems, codes, is_running = [], [], [], [], [], collections.Counter(), True


def send(method, path, body=None, answers=(200,)):
    deadline = time.monotonic() + 200
    while True:
        answer = cluster.http(method, path, body, node=random.choice(cluster.nodes), timeout=random.choice([0.03, 0.3, 2]))
        codes[answer[0]] += 1
        if answer[0] in answers:
            return answer
        need(answer[0] in (0, 403, 429, 503, 504) and time.monotonic() < deadline, f"{path} is answered {answer}")
        time.sleep(0.03)


def access(name, row):
    """Its balance is the email, or 0 for none."""
    columns = row["columns"] if row else {}
    return Access(name, columns.get("writes", 0), columns.get("copy", 0))


def get(name):
    began, (code, row) = time.monotonic(), send("GET", f"/v1/tables/t/rows/{name}/count", answers=(200, 404))
    calls.append(Call(began, time.monotonic(), (found := access(name, code == 200 and row),)))
    return found


def mutations(old, email):
    counted = {"writes": old.writes + 1, "copy": email}
    indexed = {"put": {**counted, "email": email, "team": email % TEAMS}} if email else {"delete": True}
    return [{"sort": "count", "put": counted, "if": [["writes", "=", old.writes] if old.writes else ["writes", "absent"]]}, {"sort": "indexed", **indexed}]


def keep_writing():
    session = cluster.ok("POST", "/v1/sessions")["session"]
    for request in itertools.takewhile(lambda _: is_running, itertools.count(1)):
        olds, options = [get(name) for name in random.sample(ROWS, random.choice([1, 1, 2, 3]))], f"?session={session}&request={request}&settled_below={request}"
        emails = [old.balance for old in olds[1:] + olds[:1]]
        if random.random() < 0.9 / len(olds):
            emails[0] = random.randint(1, EMAILS) if random.random() < 0.85 else 0
        parts = [{"table": "t", "partition": old.row, "mutations": mutations(old, email)} for old, email in zip(olds, emails)]
        path, body = ("/v1/transactions", parts) if olds[1:] else (f"/v1/tables/t/rows/{olds[0].row}", parts[0]["mutations"])
        began, (code, answer) = time.monotonic(), send("POST", path + options, body, (200, 409, 412))
        ended = time.monotonic()
        if code == 200:
            calls.append(Call(began, ended, tuple(Access(old.row, old.writes + 1, email, email - old.balance) for old, email in zip(olds, emails))))
        elif code == 412:
            old = olds[answer.get("part", 0)]
            calls.append(Call(began, ended, (found := access(old.row, answer["row"]),)))
            problems.append(found == old and f"a condition that held of {old} has failed")
        else:
            duplicates.append((began, ended, {old.row for old in olds}, [it for it in emails if it]))
        if random.random() < 0.1:
            again = send("POST", path + options, body, (200, 409, 412))
            problems.append(again != (code, answer) and f"a retry got {again} after {code} {answer}")


def keep_looking_up():
    while is_running:
        email, began = random.randint(1, EMAILS), time.monotonic()
        rows = send("POST", "/v1/tables/t/lookup", {"email": email})[1]["rows"]
        ended = time.monotonic()
        look_ups.append((began, ended, email, rows))
        calls.extend(Call(began, ended, (access(row["partition"], row),)) for row in rows)
        time.sleep(0.01)


def keep_listing_teams():
    while is_running:
        team, began, page, rows = random.randrange(TEAMS), time.monotonic(), "", []
        while page is not None:
            code, answer = send("POST", f"/v1/tables/t/lookup?limit={random.choice([1, 3, 100])}&page={page}", {"team": team}, (200, 400))
            if code == 400:
                time.sleep(0.2)
                break
            rows, page = rows + answer["rows"], answer.get("next")
        else:
            team_look_ups.append((began, time.monotonic(), team, rows))


def strike(node, how):
    say(how, node, len(calls))
    begin, end = {
        "kill": (lambda: cluster.kill(node), node.start),
        "pause": (lambda: node.send(signal.SIGSTOP), lambda: node.send(signal.SIGCONT)),
        "cut": (lambda: cut_off(node, [it for it in cluster.nodes if it is not node]), lambda: sh("nft", "flush chain ip faults input")),
    }[how]
    begin()
    time.sleep(random.choice([1, 4]))
    end()
    await_health(cluster)
    time.sleep(2)


def order(*command):
    need(wait_for(lambda: cluster.cli(*command)[0] == 0, 90), f"{command} keeps failing")


def spells():
    """For each email: its holder, when that may have had it, and when it must have."""
    writes, found = collections.defaultdict(list), collections.defaultdict(list)
    for call in calls:
        for it in call.accesses:
            if it.amount:
                writes[it.row].append((it.writes, it.balance, call))
    for row, all_ in writes.items():
        for (_, email, call), (*_, following) in itertools.pairwise([*sorted(all_, key=lambda it: it[0]), (Call(math.inf, math.inf, ()),)]):
            found[email].append((row, (call.began, following.ended), (call.ended, following.began)))
    found.pop(0, None)
    return found


def wrong_answers():
    held = spells()
    for email, all_ in held.items():
        for (one, _, (since, until)), (other, _, (other_since, other_until)) in itertools.combinations(all_, 2):
            yield one != other and since < other_until and other_since < until and f"{one} and {other} both had {email}"
    for began, ended, email, rows in look_ups:
        yield (len(rows) > 1 or any(it["columns"]["email"] != email for it in rows)) and f"{email} gave {rows}"
        yield not rows and any(since < began and ended < until for *_, (since, until) in held[email]) and f"{email} was held, and not found"
    for began, ended, own, emails in duplicates:
        is_taken = any(row not in own and since < ended and began < until for email in emails for row, (since, until), _ in held[email])
        yield not is_taken and len(set(emails)) == len(emails) and f"{emails} were free, and called duplicates"
    for began, ended, team, rows in team_look_ups:
        due = {row for email, all_ in held.items() if email % TEAMS == team for row, _, (since, until) in all_ if since < began and ended < until}
        counts = collections.Counter(it["partition"] for it in rows)
        yield any(counts[row] != 1 for row in due) and f"team {team} gave {counts}, and had {due} throughout"
        yield any(it["columns"]["team"] != team for it in rows) and f"team {team} gave {rows}"


clients = [in_background(it) for it in [keep_writing] * 8 + [keep_looking_up] * 3 + [keep_listing_teams] * 2]
for step, how in enumerate(["kill", "pause", "cut"] * 4):
    shard = f"s{1 + step % 2}"
    if step % 4 == 0:
        cluster.cli("table", "index", "t", "team", "--global", "--drop")
        order("table", "index", "t", "team", "--global", "--no-wait")
    if step in (3, 7):
        order("quota", "set", "table", "t", *(["--space", "1KiB"] if step == 3 else ["--rate", "200"]))
    if step in (1, 4, 8):
        order("shard", "split", shard)
    strike(cluster.node(need(wait_for(lambda shard=shard: cluster.shard(shard)["sequencer"], 30), "nobody leads")), how)
    if step in (3, 7):
        order("quota", "remove", "table", "t")
    if step in (2, 6):
        order("shard", "move", shard, ",".join(node.id for node in random.sample(cluster.nodes, 5)))
is_running = False
for client in clients:
    client.join()
for last in map(get, ROWS):
    found = last.balance and send("POST", "/v1/tables/t/lookup", {"email": last.balance})[1]["rows"]
    problems.append(last.balance and [access(it["partition"], it) for it in found] != [last] and f"{last} is indexed as {found}")
say(f"the tries were answered {dict(codes)}")
written = sum(call.accesses[0].amount is not None for call in calls)
need(written and duplicates and team_look_ups, "some kind of answer never came")
verdict([violation(calls), *itertools.islice(filter(None, itertools.chain(problems, wrong_answers())), 5)],
        f"{len(calls)} calls with {written} writes, {len(duplicates)} duplicates, and {len(look_ups)} and {len(team_look_ups)} look-ups were right")
