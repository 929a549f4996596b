"""Every call, over TLS."""

import contextlib
import math
import os
import subprocess
import sys
import threading
import unittest
from datetime import timedelta
from unittest import mock

import stratum
from cluster import NODES, connect
from stratum import Add, Check, Delete, Kind, Put, Require, Update


class Calls(unittest.TestCase):
    def setUp(self) -> None:
        self.client = connect()
        self.addCleanup(self.client.close)
        self.table = self.client.create_table(self.id(), shards=2)

    def test_an_index_that_was_made_is_not_said_to_have_changed_nothing(self) -> None:
        with mock.patch.object(stratum.Table, "describe", side_effect=stratum.Unavailable("no node answers")):
            self.assertRaises(stratum.OutcomeUnknown, self.table.create_index, "a")
            self.assertRaises(stratum.OutcomeUnknown, self.table.create_global_index, "b")
        self.assertIn("a", self.table.describe().indexes)

    def test_values_keep_their_types(self) -> None:
        columns: dict[str, stratum.Value] = {
            "blob": b"\0\xff", "empty": "", "flag": False, "least": -(2**63), "real": math.inf,
            "whole": 2.0, "zero": 0,
        }  # fmt: skip
        version = self.table.put(b"\xff", "é", columns)
        expected = stratum.Row(b"\xff", "é".encode(), columns, version)
        self.assertEqual(repr(self.table.get(b"\xff", "é")), repr(expected))
        self.assertIsNone(self.table.get("nobody"))

    def test_a_write_is_all_or_nothing(self) -> None:
        version = self.table.put("p", "a", {"n": 1, "old": True}, ttl=3600, if_version=0)
        changes = [Update("a", {"old": None}), Put("b", {}), Add("c", "n", 5), Delete("d")]
        with self.assertRaises(stratum.VersionDiffers):
            self.table.write("p", *changes, Check("a", if_version=0))
        self.assertEqual(len(list(self.table.scan("p"))), 1)
        written = self.table.write("p", *changes, Check("a", if_version=version))
        self.assertEqual([row["n"] for row in written.rows], [5])
        [kept, _, _] = self.table.scan("p")
        self.assertTrue(kept.columns == {"n": 1} and kept.expires_at)
        self.table.update("p", "a", {}, ttl=None)
        self.assertIsNone(next(self.table.scan("p")).expires_at)

    def test_a_condition_guards_a_write_and_its_failure_has_the_row(self) -> None:
        free = Require("lock", only_if=[("owner", "absent")])
        debit = Add("quota", "left", -1, only_if=[("left", ">=", 1), ("left", "<", 2.5)])
        with self.assertRaises(stratum.ConditionFailed) as raised:
            self.table.write("p", free, debit)
        self.assertEqual((raised.exception.mutation, raised.exception.row), (1, None))
        self.table.put("p", "quota", {"left": 1}, only_if=[("left", "absent")])
        written = self.table.write("p", free, debit)
        with self.assertRaises(stratum.ConditionFailed) as raised:
            self.table.add("p", "quota", "left", -1, only_if=debit.only_if)
        self.assertEqual((raised.exception.mutation, raised.exception.row), (0, written.rows[0]))
        with self.assertRaises(stratum.Invalid):
            self.table.delete("p", "quota", only_if=("left", ">=", 1))  # type: ignore[arg-type]
        with self.assertRaises(stratum.Invalid):
            self.table.delete("p", "quota", only_if=iter(debit.only_if))  # type: ignore[arg-type]

    def test_a_transaction_is_all_or_nothing_and_happens_once(self) -> None:
        self.table.put("ada", "", {"n": 5})
        transfer = stratum.Transaction().write(self.table, "grace", Add("", "n", 5))
        transfer.write(self.table, "ada", Add("", "n", -5, only_if=[("n", ">=", 5)]))
        transfer.get(self.table, "nobody").get(self.table, "ada")
        session = self.client.new_session()
        for _ in range(2):
            committed = self.client.transact(transfer, once=(session, 1))
            self.assertEqual([row and row["n"] for row in [*committed.found, *committed.added]], [None, 5, 5, 0])
        with self.assertRaises(stratum.ConditionFailed) as raised:
            self.client.transact(transfer)
        self.assertEqual((raised.exception.mutation, raised.exception.row), (1, self.table.get("ada")))
        self.assertEqual([row["n"] for row in self.table.scan("grace")], [5])

    def test_a_body_runs_again_until_what_it_read_is_still_so(self) -> None:
        self.table.put("next", "", {"n": 0})

        def take_number(draft: stratum.Draft) -> int:
            row = draft.get(self.table, "next")
            number: int = row["n"] if row else -1
            if number < 2:
                self.table.add("next", "", "n")
            draft.write(self.table, "taken", Put(str(number), {}, if_version=0))
            return number

        self.assertEqual(self.client.transaction(take_number), 2)
        self.assertEqual([row.sort for row in self.table.scan("taken")], [b"2"])
        with self.assertRaises(stratum.ConditionFailed) as raised:
            self.client.transaction(take_number)
        self.assertEqual(raised.exception.mutation, 0)

    def test_pages_follow_one_another(self) -> None:
        self.table.write("p", *(Put(f"{n:04}", {"n": n}) for n in range(1500)))
        self.table.create_index("n")
        for rows, expected in [
            (self.table.scan("p"), range(1500)),
            (self.table.scan("p", start="0002", stop="0007", page_size=2), range(2, 7)),
            (self.table.scan("p", stop="0005", backward=True, page_size=2), range(4, -1, -1)),
            (self.table.scan_all(page_size=400), range(1500)),
            (self.table.query("n", start=0, stop=5, page_size=2), range(5)),
            (self.table.query("n", 0), range(1)),
        ]:
            self.assertEqual([row["n"] for row in rows], list(expected))
        found = self.table.get_many(("p", f"{n:04}") for n in range(1501))
        self.assertEqual([row and row["n"] for row in found], [*range(1500), None])

    def test_a_scan_does_not_go_on_in_a_later_table_of_its_name(self) -> None:
        self.table.write("p", Put("a", {}), Put("b", {}))
        rows = self.table.scan("p", page_size=1)
        next(rows)
        self.client.drop_table(self.table.name)
        self.client.create_table(self.table.name)
        with self.assertRaises(stratum.Invalid):
            next(rows)

    def test_tables_are_described_and_dropped(self) -> None:
        self.table.create_index("n")
        self.table.configure_feed(60)
        it = self.table.describe()
        self.assertEqual(it, stratum.Description(it.id, 2, {"n": True}, timedelta(minutes=1)))
        self.table.drop_index("n")
        self.table.configure_feed(None)
        self.assertEqual(self.table.describe(), stratum.Description(it.id, 2, {}, None))
        self.table.add("p", "s", "n")
        self.client.drop_table(self.table.name)
        self.assertNotIn(self.table.name, self.client.list_tables())
        self.assertRaises(stratum.NoSuchTable, self.table.get, "p")
        # The new table refuses the old session, which is replaced unless an attempt timed out.
        self.client.create_table(self.table.name)
        with contextlib.suppress(stratum.OutcomeUnknown):
            self.table.put("p", "s", {})
        self.assertEqual(self.table.add("p", "s", "n"), 1)

    def test_global_indexes_find_rows_and_refuse_duplicates(self) -> None:
        self.table.put("ada", "", {"n": 0, "city": "london", "team": "red"})
        self.table.create_global_index("n", unique=True)
        self.table.create_global_index("team", "city")
        self.table.put("grace", "", {"n": 1, "city": "london", "team": "red"})
        self.assertRaises(stratum.Duplicate, self.table.put, "alan", "", {"n": 0})
        self.assertEqual([self.table.look_up_one({"n": n}) for n in (1, 2)], [self.table.get("grace"), None])
        found = self.table.look_up({"team": "red", "city": "london"}, page_size=1)
        self.assertEqual(sorted(row["n"] for row in found), [0, 1])
        self.table.drop_global_index("city", "team")
        self.assertEqual(self.table.describe().global_indexes, (stratum.GlobalIndex(("n",), True, True, None),))

    def test_a_watch_resumes_from_a_cursor_and_ends_when_it_is_closed(self) -> None:
        self.table.configure_feed(3600)
        with self.table.watch("p") as watch:
            cursor = next(watch).cursor
        self.table.put("p", "s", {}, ttl=0.001)
        watch = self.table.watch("p", cursor=cursor)
        kinds = (change.kind for batch in watch for change in batch.changes)
        self.assertEqual([next(kinds), next(kinds)], [Kind.WRITTEN, Kind.EXPIRED])
        threading.Timer(0.05, watch.close).start()
        self.assertEqual(list(kinds), [])
        self.client.drop_table(self.table.name)
        self.client.create_table(self.table.name).configure_feed(3600)
        self.assertRaises(stratum.CursorTooOld, self.table.watch, "p", cursor=cursor)

    def test_failures_have_their_own_types(self) -> None:
        self.table.fenced("lock", 2).put("p", "s", {})
        for error, table, partition in [
            (stratum.Invalid, self.table, ""),
            (stratum.Fenced, self.table.fenced("lock", 1), "p"),
        ]:
            with self.assertRaises(error):
                while True:
                    # That is what it must say if its first attempt timed out.
                    with contextlib.suppress(stratum.OutcomeUnknown):
                        table.put(partition, "s", {})
                        break
        with connect("stranger") as stranger:
            self.assertRaises(stratum.Denied, stranger.table(self.table.name).get, "p")
        with stratum.Client(NODES, timeout=0.3) as without_tls:
            self.assertRaises(stratum.Unavailable, without_tls.list_tables)

    def test_a_program_exits_while_routes_are_being_fetched(self) -> None:
        program = (
            "import cluster, stratum._routes as r; client = cluster.connect(); client.list_tables();"
            f"kept = [r.Routes(client._nodes, {self.table.name!r}) for _ in range(20)];"
            "[routes.anywhere() for routes in kept]"
        )
        for _ in range(20):
            command = [sys.executable, "-B", "-c", program]
            subprocess.run(command, cwd=os.path.dirname(__file__), check=True, timeout=120)


unittest.main()
