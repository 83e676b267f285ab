"""Gateways and proxies that respond with errors, or discard the bytes of a connection."""

import threading
import unittest
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from http.server import BaseHTTPRequestHandler
from unittest import mock

from mock_gateway import send_proxy_page, send_response, start_gateway

from cutlog import Client, CutlogError

UNAVAILABLE = '{"error":{"code":"unavailable","message":"no indexer responded"}}\n'
ENTRY = '{"path":"a","version":1,"mode":"file","size":0,"sha256":""}\n'
END = '{"end":true}\n'


class ProxyTest(unittest.TestCase):
    def test_error_response_fails_over(self) -> None:
        healthy = start_gateway(self, partial(send_response, status=200, body=ENTRY + END))
        for status, body in [
            (502, "<h1>Bad Gateway</h1>"),
            (503, UNAVAILABLE),
            (503, '{"error":"no upstream"}'),
            (503, '{"error":{"code":503,"message":"no upstream"}}'),
            (504, '{"message":"upstream timeout"}'),
            (504, "{"),
            (409, UNAVAILABLE.replace("unavailable", "history_mismatch")),
            (401, UNAVAILABLE.replace("unavailable", "unauthenticated")),
            (200, UNAVAILABLE),
            (200, "<html>\n"),
            (429, UNAVAILABLE.replace("unavailable", "overloaded")),
        ]:
            failing = start_gateway(self, partial(send_response, status=status, body=body))
            with mock.patch("random.randrange", return_value=0):
                client = Client([failing, healthy], timeout=5)
            with self.subTest(status=status, body=body), client:
                self.assertEqual([entry.path for entry in client.list_files(at=1)], ["a"])

    def test_page_of_a_proxy_is_no_result(self) -> None:
        not_found = UNAVAILABLE.replace("unavailable", "not_found")
        pages = [(302, "<html>"), (200, "<html>"), (200, "{}"), (202, "{}"), (404, not_found), (502, "<html>")]

        def respond(handler: BaseHTTPRequestHandler) -> None:
            if pages:
                send_proxy_page(handler, *pages.pop(0))
            else:
                send_response(handler, 200, "{}")

        with Client(start_gateway(self, respond)) as client:
            client.delete_tag("nightly")
        self.assertEqual(pages, [])

    def test_tag_write_whose_result_was_dropped_is_not_repeated(self) -> None:
        gap = (409, '{"error":{"code":"sequence_gap","message":"","next_sequence":1}}')
        responses = iter([gap, (503, UNAVAILABLE), gap, (200, "{}")])
        with Client(start_gateway(self, lambda handler: send_response(handler, *next(responses)))) as client:
            self.assertRaisesRegex(CutlogError, "may have changed", client.delete_tag, "nightly")

    def test_open_has_one_deadline(self) -> None:
        request_times: list[float] = []

        def respond(handler: BaseHTTPRequestHandler) -> None:
            is_first = not request_times
            request_times.append(now := clock.return_value)
            clock.return_value = now + 25
            send_response(handler, *((200, '{"epoch":0}') if is_first else (503, UNAVAILABLE)))

        with Client(start_gateway(self, respond), timeout=60) as client, mock.patch("cutlog.transport.time") as module:
            clock = module.monotonic
            clock.return_value = 0
            self.assertRaisesRegex(CutlogError, "unavailable", client.open_agent, "a")
        self.assertLess(max(request_times), 60)

    def test_blackholed_idle_connections_are_replaced(self) -> None:
        connection_count = 8
        barrier = threading.Barrier(connection_count)
        old_handlers: list[BaseHTTPRequestHandler] = []

        def respond(handler: BaseHTTPRequestHandler) -> None:
            if handler in old_handlers:
                return
            if len(old_handlers) < connection_count:
                old_handlers.append(handler)
                barrier.wait()
            send_response(handler, 200, "{}")

        with Client(start_gateway(self, respond), timeout=4) as client, ThreadPoolExecutor(connection_count) as pool:
            list(pool.map(Client.get_status, [client] * connection_count))
            self.assertEqual(client.get_status(), {})

    def test_blackholed_stream_resumes(self) -> None:
        def respond(handler: BaseHTTPRequestHandler) -> None:
            if "&start_after=a&" in handler.path:
                send_response(handler, 200, END)
            else:
                send_response(handler, 200, ENTRY, **{"Content-Length": str(len(ENTRY + END))})

        with Client(start_gateway(self, respond), timeout=6) as client:
            self.assertEqual([entry.path for entry in client.list_files(at=1)], ["a"])
