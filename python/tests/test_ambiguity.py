"""An attempt that cannot have taken effect does not make a result unknown."""

import socket
import threading
import unittest
from http.server import BaseHTTPRequestHandler
from unittest import mock

from mock_gateway import send_proxy_page, send_response, start_gateway

from cutlog import Client, CutlogError, Operation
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
