"""A save whose receipt was collected may have applied, so it is never reported as refused, or sent again."""

import json
import unittest
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler

from mock_gateway import send_response, start_gateway

from cutlog import Client, CutlogError, Operation, UnknownOutcomeError

CONFLICT = {"path": "file", "reason": "version_mismatch", "position": 1, "agent": "b"}


class ExpiryTest(unittest.TestCase):
    def setUp(self) -> None:
        # The status or the error code of sequence 1, by method. Every other sequence applies.
        self.results = {"PUT": "unavailable", "GET": "sequence_expired", "POST": "sequence_expired"}
        client = Client(start_gateway(self, self.respond), timeout=1)
        self.addCleanup(client.close)
        self.agent = client.open_agent("a")
        self.files = [Operation("put", "file", "text", base_version=0)]

    def respond(self, handler: BaseHTTPRequestHandler) -> None:
        handler.rfile.read(int(handler.headers.get("Content-Length", 0)))
        if "/changes/" not in handler.path:
            send_response(handler, 200, '{"agent":"a","epoch":5,"next_sequence":1}')
            return
        sequence = int(handler.path.partition("/changes/")[2][0])
        result = self.results[handler.command] if sequence == 1 else "applied"
        if status := {"unavailable": 503, "sequence_expired": 410}.get(result):
            send_response(handler, status, json.dumps({"error": {"code": result, "message": "scripted"}}))
        else:
            receipt = {"agent": "a", "sequence": sequence, "status": result, "position": 2, "conflicts": [CONFLICT]}
            send_response(handler, 200, json.dumps(receipt))

    def test_expired_outcome_is_not_unknown(self) -> None:
        self.results["PUT"] = "durable"
        with self.assertRaises(CutlogError) as raised:
            self.agent.save(self.files)
        self.assertEqual(raised.exception.code, "sequence_expired")

    def test_next_save_is_sent_after_an_expired_retry(self) -> None:
        with ThreadPoolExecutor(1) as worker:
            self.assertRaises(UnknownOutcomeError, worker.submit(self.agent.save, self.files).result)
            self.results["PUT"] = "sequence_expired"
            self.assertEqual(self.agent.save(self.files).sequence, 2)
            self.assertRaisesRegex(CutlogError, "^sequence_expired", worker.submit(self.agent.retry_save).result)

    def test_rebase_of_an_expired_loser_returns_its_conflict(self) -> None:
        self.results["PUT"] = "conflict"
        self.assertEqual(self.agent.save(self.files, rebase=True).status, "conflict")
