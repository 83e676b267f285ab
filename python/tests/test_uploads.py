"""Saves with large bodies, on slow links and to gateways that refuse them early."""

import json
import socket
import threading
import time
import unittest
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler
from unittest import mock

from mock_gateway import send_proxy_page, send_response, start_gateway

from cutlog import Agent, Client, CutlogError, Operation

RECEIPT = '{"agent":"a","sequence":1,"status":"applied","position":1}'


class UploadTest(unittest.TestCase):
    def start_agent(self, respond: Callable[[BaseHTTPRequestHandler], None], timeout: float) -> Agent:
        client = Client(start_gateway(self, respond), timeout=timeout)
        self.addCleanup(client.close)
        return Agent(client, client._transport, "/v1/agents/a", "a", 1, 1)

    def test_upload_that_progresses_outlasts_the_timeout(self) -> None:
        def read_slowly(handler: BaseHTTPRequestHandler) -> None:
            handler.connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 17)
            remaining_bytes = int(handler.headers["Content-Length"])
            while data := handler.rfile.read(min(remaining_bytes, 1 << 18)):
                remaining_bytes -= len(data)
                time.sleep(0.1)
            send_response(handler, 200, RECEIPT)

        receipt = self.start_agent(read_slowly, 1).save([Operation("put", "a", "x" * (24 << 20), base_version=0)])
        self.assertEqual(receipt.status, "applied")

    def test_refusal_during_an_upload_is_final(self) -> None:
        def refuse_token(handler: BaseHTTPRequestHandler) -> None:
            send_response(handler, 401, '{"error":{"code":"unauthenticated","message":""}}', Connection="close")

        def refuse_size(handler: BaseHTTPRequestHandler) -> None:
            send_proxy_page(handler, 413, "<html>", Connection="close")

        for expected_code, respond in (("unauthenticated", refuse_token), ("limit_exceeded", refuse_size)):
            agent = self.start_agent(respond, 20)
            with self.subTest(expected_code), self.assertRaisesRegex(CutlogError, f"^{expected_code}"):
                agent.save([Operation("put", "a", "x" * (20 << 20), base_version=0)])
            self.assertIsNone(agent.retry_save())

    def test_socket_module_may_lack_the_option_for_progress(self) -> None:
        with mock.patch.dict(socket.__dict__):
            socket.__dict__.pop("TCP_NOTSENT_LOWAT", None)
            agent = self.start_agent(lambda handler: send_response(handler, 200, "{}"), 60)
            self.assertEqual(agent._client.get_status(), {})

    def test_refusal_is_read_after_an_upload_has_stalled(self) -> None:
        has_returned = threading.Event()

        def refuse_token(handler: BaseHTTPRequestHandler) -> None:
            send_response(handler, 401, '{"error":{"code":"unauthenticated","message":""}}', Connection="close")
            has_returned.wait()

        agent = self.start_agent(refuse_token, 1)
        self.addCleanup(has_returned.set)
        with self.assertRaisesRegex(CutlogError, "^unauthenticated"):
            agent.save([Operation("put", "a", "x" * (8 << 20), base_version=0)])

    def test_encoded_content_is_at_most_a_third_larger(self) -> None:
        for byte in b'\0\n"\\a\xff':
            encoded = json.dumps(Operation("put", "a", bytes([byte]) * 3000, base_version=0).to_json())
            self.assertLess(len(encoded), 4100, byte)
