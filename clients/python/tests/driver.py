"""Does what the suite of faults says. `stratum/tests/processes/clients/driver.rs` has the protocol."""

import sys
import threading

import stratum

client = stratum.Client(sys.argv[1])
printing = threading.Lock()
ERRORS = {"Unavailable": "Refused"}


def take_steps(target: stratum.Transaction | stratum.Draft, steps: str, sort: str) -> list[str]:
    """Gives the sums that a draft's gets saw."""
    table, sums = client.table("t"), []
    for name, _, argument in (step.partition(":") for step in steps.split(",")):
        if name == "get":
            row = target.get(table, argument, sort)
            sums.append(str(row["n"]) if isinstance(row, stratum.Row) else "0")
            if isinstance(row, stratum.Row):
                row.columns["n"] = 99
        elif name == "add":
            target.write(table, argument, stratum.Add(sort, "n"))
        elif name == "absent":
            target.write(table, argument, stratum.Check(sort, if_version=0))
        elif name == "put":
            columns = {"n": 1}
            put = stratum.Put(sort, columns)
            columns["n"] = 99
            target.write(table, argument, put)
        elif name == "fence":
            table = table.fenced("lock", int(argument)) if int(argument) else client.table("t")
        elif name == "other":
            table = stratum.Client("127.0.0.1:1").table("t")
        elif name in ("fail", "crash"):
            raise LookupError if name == "fail" else AssertionError
    return sums


def serve(tag: str, verb: str, partition: str, sort: str, timeout_ms: str, token: str) -> None:
    def say(answer: str) -> None:
        with printing:
            print(tag, answer, flush=True)

    table = client.table("t").within(int(timeout_ms) / 1000)
    try:
        if verb == "add":
            say(f"ok {(table.fenced('lock', int(token)) if int(token) else table).add(partition, sort, 'n')}")
        elif verb == "get":
            row = table.get(partition, sort)
            say(f"ok {row['n'] if row else 0}")
        elif verb == "scan":
            say("ok " + ",".join(row.sort.decode() for row in table.scan(partition, page_size=2)))
        elif verb == "watch":
            for batch in table.watch():
                say("ok " + ",".join(f"{it.row.partition.decode()}={it.row['n']}" for it in batch.changes))
        elif verb == "create":
            client.create_table(partition)
            say("ok ")
        elif verb == "transact":
            whole = stratum.Transaction()
            take_steps(whole, partition, sort)
            done = client.transact(whole, once=(b"own", 7) if "once" in partition else None)
            say("ok " + ",".join(str(row["n"] if row else 0) for row in [*done.found, *done.added]))
        elif verb == "transaction":
            say("ok " + ",".join(client.transaction(lambda draft: take_steps(draft, partition, sort))))
        elif verb == "close":
            client.close()
            say("ok ")
    except stratum.ConditionFailed as failure:
        say(f"ConditionFailed {failure.mutation}")
    except (LookupError, AssertionError):
        say("Failed")
    except stratum.Error as error:
        say(f"{ERRORS.get(type(error).__name__, type(error).__name__)} {error!r}")


for line in sys.stdin:
    threading.Thread(target=serve, args=line.split(), daemon=True).start()
