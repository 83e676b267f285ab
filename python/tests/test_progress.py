"""Progress lines keep a history alive, and set the position at which it resumes."""

import unittest
from http.server import BaseHTTPRequestHandler
from urllib.parse import parse_qs, urlsplit

from mock_gateway import send_response, start_gateway

import cutlog


class ProgressTest(unittest.TestCase):
    def test_history_resumes_after_its_progress_but_not_before_first(self) -> None:
        bodies = ['{"progress":2}\n', '{"progress":50}\n', '{"end":true}\n']
        queries: list[dict[str, list[str]]] = []

        def respond(handler: BaseHTTPRequestHandler) -> None:
            queries.append(parse_qs(urlsplit(handler.path).query))
            send_response(handler, 200, bodies[len(queries) - 1])

        with cutlog.Client(start_gateway(self, respond)) as client:
            self.assertEqual(list(client.list_history(10, 100)), [])
        self.assertEqual([query["from"] for query in queries], [["10"], ["10"], ["51"]])
        self.assertEqual(queries[0]["progress"], ["true"])
