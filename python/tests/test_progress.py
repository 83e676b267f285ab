"""Progress extends a call's timeout, and sets the position at which a history resumes."""

import hashlib
import time
import unittest
from http.server import BaseHTTPRequestHandler
from unittest import mock
from urllib.parse import parse_qs, urlsplit

from mock_gateway import send_response, start_gateway

import cutlog


class ProgressTest(unittest.TestCase):
    def test_history_resumes_after_its_highest_progress_but_not_before_first(self) -> None:
        bodies = ['{"progress":2}\n', '{"progress":50}\n', '{"progress":20}\n', '{"end":true}\n']
        queries: list[dict[str, list[str]]] = []

        def respond(handler: BaseHTTPRequestHandler) -> None:
            queries.append(parse_qs(urlsplit(handler.path).query))
            send_response(handler, 200, bodies[len(queries) - 1])

        with cutlog.Client(start_gateway(self, respond)) as client:
            self.assertEqual(list(client.list_history(10, 100)), [])
        self.assertEqual([query["from"] for query in queries], [["10"], ["10"], ["51"], ["51"]])
        self.assertEqual(queries[0]["progress"], ["true"])

    def test_download_that_outlasts_the_timeout_is_retried(self) -> None:
        content, clock_offsets, get_time = "x" * 1000, [0.0], time.monotonic
        headers = {"ETag": f'"{hashlib.sha256(content.encode()).hexdigest()}"', "Content-Length": str(len(content))}
        headers |= {"Cutlog-Version": "1", "Cutlog-Mode": "file"}

        def respond(handler: BaseHTTPRequestHandler) -> None:
            handler.close_connection = True
            clock_offsets.append(100)
            send_response(handler, 200, content[: next(sizes)], **headers)

        with (
            mock.patch("time.monotonic", lambda: get_time() + sum(clock_offsets)),
            cutlog.Client(start_gateway(self, respond), timeout=60) as client,
        ):
            sizes = iter([400, 800, 1000])
            self.assertEqual(client.read_file("file").content, content.encode())
            sizes = iter([400, 400, 1000])
            with self.assertRaises(cutlog.CutlogError, msg="the same bytes again are no progress"):
                client.read_file("file")

    def test_follow_with_a_short_timeout_waits_for_the_next_progress_line(self) -> None:
        lines = [b'{"progress":0}\n', b'{"progress":1}\n']
        request_paths: list[str] = []

        def respond(handler: BaseHTTPRequestHandler) -> None:
            request_paths.append(handler.path)
            send_response(handler, 200, lines[0].decode(), **{"Content-Length": str(sum(map(len, lines)))})
            time.sleep(0.3)
            handler.wfile.write(lines[1])

        with cutlog.Client(start_gateway(self, respond), timeout=0.1) as client:
            self.assertEqual(list(client.list_history(1, 1, follow=True)), [])
        self.assertEqual(len(request_paths), 1)

    def test_follow_with_a_short_timeout_retries_after_a_failure_between_two_lines(self) -> None:
        request_paths: list[str] = []

        def respond(handler: BaseHTTPRequestHandler) -> None:
            request_paths.append(handler.path)
            send_response(handler, 200, f'{{"progress":{len(request_paths) - 1}}}\n', **{"Content-Length": "100"})
            time.sleep(0.5)
            handler.close_connection = True

        with cutlog.Client(start_gateway(self, respond), timeout=0.4) as client:
            self.assertEqual(list(client.list_history(1, 1, follow=True)), [])
        self.assertEqual(len(request_paths), 2)
