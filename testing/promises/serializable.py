#!/usr/bin/env -S python3 -B
"""docs/transactions.md: transactions are strictly serializable with plain calls, and each takes effect once.

Clients begin at OLD (the last release), which is upgraded beneath them. Then leaders are killed, paused and cut off, and shards split and move.
All that they were told is judged by serial_order.py. That must also catch a torn transfer, a doubled one and a stale read, which are planted.
"""
import itertools
import os
import random
import signal
import time
from dataclasses import replace

from common import SMALL, STRATUM, Cluster, await_health, clusters, in_background, need, restart, say, sh, verdict, wait_for
from lib.log_faults import cut_off, private_network
from serial_order import Access, Call, violation

ACCOUNTS = [f"a{number}" for number in range(24)]
private_network()
clusters.STRATUM = os.path.abspath(need(os.environ.get("OLD"), "set OLD to the program of the last release"))
cluster = Cluster(nodes=7, shards=2, tune=SMALL)
clusters.STRATUM = STRATUM
calls, wrong_verdicts, is_running = [], [], True


def access(account, row, amount=None):
    columns = row["columns"] if row else {}
    return Access(account, columns.get("writes", 0), columns.get("balance", 0), amount)


def adding(amount, conditions=()):
    return [{"sort": "", "add": {"writes": 1}, **({"if": conditions} if conditions else {})}, {"sort": "", "add": {"balance": amount}}]


class Client:
    """It sends each call to one node after another, until that has an answer."""

    def __init__(self, table):
        self.table, self.session, self.requests = table, cluster.ok("POST", "/v1/sessions")["session"], itertools.count(1)

    def send(self, method, path, body=None, *, is_write, answers=(200,)):
        if is_write:
            request = next(self.requests)
            path += f"?session={self.session}&request={request}&settled_below={request}"
        deadline = time.monotonic() + 240
        while (answer := cluster.http(method, path, body, node=random.choice(cluster.nodes), timeout=random.choice([0.05, 1, 4])))[0] not in answers:
            need(time.monotonic() < deadline, f"{path} gets no answer: {answer}")
            time.sleep(0.05)
        return answer

    def get(self, account):
        began = time.monotonic()
        code, row = self.send("GET", f"/v1/tables/{self.table}/rows/{account}/", is_write=False, answers=(200, 404))
        return Call(began, time.monotonic(), (access(account, code == 200 and row),))

    def add(self, account, amount=0):
        began = time.monotonic()
        _, answer = self.send("POST", f"/v1/tables/{self.table}/rows/{account}", adding(amount), is_write=True)
        return Call(began, time.monotonic(), (access(account, answer["rows"][-1], amount),))

    def transact(self, amounts, *, may_overdraw=True):
        """It only reads an account whose amount is None."""
        def part(account, amount):
            conditions = [] if may_overdraw or (amount or 0) >= 0 else [["balance", ">=", -amount]]
            return {"table": self.table, "partition": account, **({"gets": [""]} if amount is None else {"mutations": adding(amount, conditions)})}
        began, is_write = time.monotonic(), any(it is not None for it in amounts.values())
        code, answer = self.send("POST", "/v1/transactions", list(itertools.starmap(part, amounts.items())), is_write=is_write, answers=(200, 412))
        guarded = {account: amount for account, amount in amounts.items() if not may_overdraw and (amount or 0) < 0}
        if code == 412:
            found = access(account := list(amounts)[answer["part"]], answer["row"])
            if account not in guarded or found.balance + guarded[account] >= 0:
                wrong_verdicts.append(f"{amounts} was refused, though its condition held: {answer}")
            return Call(began, time.monotonic(), (found,))
        rows = [(it.get("rows") or it["gets"])[-1] for it in answer["results"]]
        if any(account in guarded and access(account, row).balance < 0 for account, row in zip(amounts, rows)):
            wrong_verdicts.append(f"{amounts} overdrew an account in spite of its condition: {answer}")
        return Call(began, time.monotonic(), tuple(map(access, amounts, rows, amounts.values())))

    def transfer(self):
        amounts = random.choice([[-3, 3], [-5, 2, 3], [-1, 1, None], [0, None]])
        amounts = dict(zip(random.sample(ACCOUNTS, len(amounts)), random.sample(amounts, len(amounts))))
        return self.transact(amounts, may_overdraw=random.random() < 0.7)

    def read_some(self):
        return self.transact(dict.fromkeys(random.sample(ACCOUNTS, len(ACCOUNTS) if random.random() < 0.2 else 3)))


def keep_calling(call):
    client = Client("t")
    while is_running:
        calls.append(call(client))
        time.sleep(0.01)


def strike(node, how):
    say(how, node)
    begin, end = {
        "kill": (lambda: cluster.kill(node), node.start),
        "pause": (lambda: node.send(signal.SIGSTOP), lambda: node.send(signal.SIGCONT)),
        "cut": (lambda: cut_off(node, [it for it in cluster.nodes if it is not node]), lambda: sh("nft", "flush chain ip faults input")),
    }[how]
    begin()
    time.sleep(1.5)
    end()
    await_health(cluster)


def uncaught_faults():
    client = Client("planted")
    good = [client.transact({"a": -1, "b": 1}), client.get("a"), client.transact({"a": -1, "b": 1})]
    need(not violation(good), "the calls before the planted faults are wrong")
    stale = replace(client.get("a"), accesses=good[1].accesses)
    debit, between, credit = client.add("a", -1), client.transact({"a": None, "b": None}), client.add("b", 1)
    torn = Call(debit.began, credit.ended, debit.accesses + credit.accesses)
    _, second = client.transact({"c": -1, "d": 1}), client.transact({"c": -1, "d": 1})
    planted = {"a stale read": [*good, stale], "a torn transfer": [*good, torn, between], "a doubled transfer": [second]}
    return [f"the checker misses {name}" for name, record in planted.items() if not violation(record)]


for table in ("t", "planted"):
    cluster.ok("PUT", f"/v1/tables/{table}?shards=2")
plain = [lambda it: it.get(random.choice(ACCOUNTS))] * 3 + [lambda it: it.add(random.choice(ACCOUNTS))] * 2
clients = [in_background(keep_calling, it) for it in [*plain, Client.read_some, *[Client.transfer] * 6]]
for node in cluster.nodes:
    restart(node, STRATUM)
    await_health(cluster)
need(wait_for(lambda: any(len(it.accesses) > 1 for it in calls), 90), "the upgraded cluster takes no transaction")
for step, how in enumerate(["kill", "pause", "cut"] * 3):
    shard = f"s{1 + step % 2}"
    strike(cluster.node(cluster.shard(shard)["sequencer"]), how)
    if step in (1, 4):
        cluster.must("shard", "split", shard)
    if step in (2, 5, 6):
        nodes = ",".join(node.id for node in random.sample(cluster.nodes, 5))
        need(wait_for(lambda shard=shard, nodes=nodes: cluster.cli("shard", "move", shard, nodes)[0] == 0, 90), "a shard does not move")
is_running = False
for client in clients:
    client.join()
calls.append(Client("t").transact(dict.fromkeys(ACCOUNTS)))
sums = [sum(it.balance for it in call.accesses) for call in calls if len(call.accesses) == len(ACCOUNTS)]
transactions = sum(len(call.accesses) > 1 for call in calls)
verdict([violation(calls), *wrong_verdicts[:3], any(sums) and f"read-only transactions saw the sums {set(sums)}", *uncaught_faults()],
        f"{len(calls)} calls are strictly serializable, of which {transactions} are transactions, and {len(sums)} sums were right")
