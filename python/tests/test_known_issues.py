"""The README's known issues. Each test asserts the bug, because expectedFailure also accepts a broken set-up."""

import json
import tarfile
import time
import unittest
from collections.abc import Callable, Iterator
from http.server import BaseHTTPRequestHandler
from unittest import mock

from mock_gateway import send_response, start_gateway

import cutlog
from cutlog.archive import END_BLOCK


class KnownIssueTest(unittest.TestCase):
    def check_restart(self, parts: list[str], start_read: Callable[[cutlog.Client], Iterator[object]]) -> None:
        """parts holds two items and the end of their stream."""
        body, get_time = "".join(parts), time.monotonic
        requests: list[tuple[str, str | None]] = []

        def respond(handler: BaseHTTPRequestHandler) -> None:
            handler.close_connection = True
            requests.append((handler.path, handler.headers["Range"]))
            send_response(handler, 200, body[:byte_limit], **{"Content-Length": str(len(body))})

        url, byte_limit = start_gateway(self, respond), len(body)
        with cutlog.Client(url, timeout=60) as client:
            first_item, _ = start_read(client)

        requests.clear()
        byte_limit = len(parts[0])
        with (
            mock.patch("time.monotonic", lambda: get_time() + 100 * len(requests)),
            cutlog.Client(url, timeout=60) as client,
        ):
            items = start_read(client)
            self.assertEqual(next(items), first_item)
            with self.assertRaises(cutlog.CutlogError) as failure:
                next(items)
        self.assertEqual(failure.exception.code, "unavailable")
        self.assertEqual(requests, requests[:1] * 2, "if the retry resumes, remove the README's known issue")

    def test_listing_restarts_at_its_first_byte(self) -> None:
        entries = [{"path": path, "version": 1, "mode": "file", "size": 0, "sha256": ""} for path in "ab"]
        lines = [json.dumps(entry) + "\n" for entry in entries]
        self.check_restart([*lines, '{"end":true}\n'], lambda client: client.list_files(at=1))

    def test_read_tree_restarts_at_its_first_byte(self) -> None:
        members = [tarfile.TarInfo(path).tobuf(tarfile.GNU_FORMAT).decode() for path in "ab"]
        self.check_restart([*members, END_BLOCK.decode()], lambda client: client.read_tree(at=1))
