"""An attempt that cannot have taken effect does not make a result unknown."""

import socket
import threading
import unittest
from http.server import BaseHTTPRequestHandler
from unittest import mock
from urllib.parse import parse_qs, urlsplit

from mock_gateway import send_proxy_page, send_response, start_gateway

from cutlog import Client, CutlogError, Operation, UnknownOutcomeError
from cutlog.agent import build_edit_operation
from cutlog.connections import Connection


class AmbiguityTest(unittest.TestCase):
    def test_proxy_limit_is_final_after_closed_and_refused_connections(self) -> None:
        is_idle = threading.Event()

        def respond(handler: BaseHTTPRequestHandler) -> None:
            if handler.command == "PUT":
                handler.rfile.read(int(handler.headers["Content-Length"]))
                send_proxy_page(handler, 413, "<html>")
                return
            send_response(handler, 200, '{"epoch":1,"next_sequence":1}')
            if handler.command == "POST":
                is_idle.wait()
                handler.close_connection = True

        connect, refusals = Connection.connect, [ConnectionRefusedError()]

        def refuse_once(connection: Connection) -> None:
            if refusals:
                raise refusals.pop()
            connect(connection)

        with Client(start_gateway(self, respond)) as client:
            self.addCleanup(is_idle.set)
            agent = client.open_agent("a")
            is_idle.set()
            self.assertEqual(client._transport._idle[0][0].sock.recv(1, socket.MSG_PEEK), b"")
            with mock.patch.object(Connection, "connect", refuse_once), self.assertRaises(CutlogError) as raised:
                agent.save([Operation("put", "a", "a", base_version=0)])
            self.assertEqual(raised.exception.code, "limit_exceeded")
            self.assertIsNone(agent.retry_save())

    def test_tag_of_an_unpublished_position_is_not_written(self) -> None:
        methods: set[str] = set()

        def respond(handler: BaseHTTPRequestHandler) -> None:
            methods.add(handler.command)
            module.monotonic.return_value += 25
            send_response(handler, 404, '{"error":{"code":"position_not_published","message":"position 5"}}')

        with Client(start_gateway(self, respond)) as client, mock.patch("cutlog.transport.time") as module:
            module.monotonic.return_value = 0
            with mock.patch("cutlog.client.time", module):
                self.assertRaisesRegex(CutlogError, "position_not_published", client.set_tag, "nightly", 5)
        self.assertEqual(methods, {"GET"})

    def test_refusal_is_final_only_without_a_reverse_proxy(self) -> None:
        for code, status in (("unauthenticated", 401), ("overloaded", 429)):
            for is_relayed in (False, True):
                with self.subTest(code=code, is_relayed=is_relayed):
                    self.assertEqual(self.is_refusal_unknown(code, status, is_relayed=is_relayed), is_relayed)
        self.assertFalse(self.is_refusal_unknown("permission_denied", 403, is_relayed=True))

    def is_refusal_unknown(self, code: str, status: int, *, is_relayed: bool) -> bool:
        def respond(handler: BaseHTTPRequestHandler) -> None:
            if handler.command != "PUT":
                send_response(handler, 200, '{"epoch":1,"next_sequence":1}')
                return
            handler.rfile.read(int(handler.headers["Content-Length"]))
            module.monotonic.return_value += 100
            peer = "127.0.0.1:1" if is_relayed else "{}:{}".format(*handler.client_address)
            send_response(handler, status, f'{{"error":{{"code":"{code}","message":""}}}}', **{"Cutlog-Peer": peer})

        with Client(start_gateway(self, respond)) as client:
            agent = client.open_agent("a")
            with mock.patch("cutlog.transport.time") as module, self.assertRaises(CutlogError) as raised:
                module.monotonic.return_value = 0
                agent.save([Operation("put", "a", "a", base_version=0)])
        return isinstance(raised.exception, UnknownOutcomeError)

    def test_all_attempts_of_a_suspension_have_one_id_and_its_failure_names_it(self) -> None:
        request_ids: list[str] = []

        def respond(handler: BaseHTTPRequestHandler) -> None:
            query = parse_qs(urlsplit(handler.path).query)
            request_ids.extend(query["request_id"])
            if query["sequence"] != ["7"]:
                send_response(handler, 409, '{"error":{"code":"sequence_gap","message":"","next_sequence":7}}')
                return
            module.monotonic.return_value += 25
            send_proxy_page(handler, 502, "<html>")

        with Client(start_gateway(self, respond)) as client, mock.patch("cutlog.transport.time") as module:
            module.monotonic.return_value = 0
            with mock.patch("cutlog.client.time", module):
                self.assertRaisesRegex(CutlogError, "'a' may have been suspended", client.suspend_agents, "a")
        self.assertEqual(request_ids, request_ids[:1] * 4)

    def test_edit_that_returns_no_text_saves_nothing(self) -> None:
        for content in (6, False, [1, 2]):
            with self.subTest(content=content), self.assertRaisesRegex(TypeError, "counter"):
                build_edit_operation("counter", None, content)  # type: ignore[arg-type]
