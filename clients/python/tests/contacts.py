"""Which nodes a client turns to when calls fail. No node is called."""

import unittest
from unittest.mock import Mock, patch

import grpc
from stratum._nodes import Nodes
from stratum._routes import Routes
from stratum.table_pb2 import Route, RoutesResponse


class Contacts(unittest.TestCase):
    def test_failing_calls_reach_other_nodes_only_slowly(self) -> None:
        addresses = [f"127.0.0.1:{port}" for port in range(1, 201)]
        nodes, called = Nodes(addresses, None), set()
        self.addCleanup(nodes.close)
        for millisecond in range(1000):
            with patch("time.monotonic", return_value=millisecond / 1000):
                node = nodes.pick((), addresses[:5])
                node.avoid()
            called.add(node.address)
        self.assertIn(len(called), range(9, 12))

    def test_routes_come_from_another_contact_if_the_first_is_silent(self) -> None:
        nodes, silence = Nodes(["127.0.0.1:1", "127.0.0.1:2"], None), grpc.RpcError()
        self.addCleanup(nodes.close)
        vars(silence).update(code=lambda: grpc.StatusCode.DEADLINE_EXCEEDED, details=str, trailing_metadata=tuple)
        answer = RoutesResponse(routes=[Route(last_hash=2**64 - 1, writers=["leader:1"])])
        send = Mock(side_effect=[silence, answer.SerializeToString()])
        routes = Routes(nodes, "t")
        with patch("grpc._channel.Channel.unary_unary", return_value=send):
            routes._fetch()
        self.assertEqual(routes.writers(b"any"), ["leader:1"])
        self.assertLessEqual(send.call_args_list[0].kwargs["timeout"], 0.25)


unittest.main()
