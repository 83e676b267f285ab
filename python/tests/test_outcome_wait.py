"""The wait for the outcome of a save that is durable."""

import json
import unittest
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler

from mock_gateway import send_response, start_gateway

from cutlog import Client, CutlogError, Operation, UnknownOutcomeError


class OutcomeWaitTest(unittest.TestCase):
    def setUp(self) -> None:
        self.own_status = "durable"
        client = Client(start_gateway(self, self.respond), timeout=1)
        self.addCleanup(client.close)
        self.agent = client.open_agent("a")
        self.files = [Operation("put", "file", "text", base_version=0)]

    def respond(self, handler: BaseHTTPRequestHandler) -> None:
        """Epoch 5 saves sequence 1. Once that is "fenced", another epoch has applied a change there."""
        handler.rfile.read(int(handler.headers.get("Content-Length", 0)))
        status = "durable" if handler.command == "PUT" else self.own_status
        if "/changes/" not in handler.path:
            send_response(handler, 200, '{"agent":"a","epoch":5,"next_sequence":1}')
        elif self.own_status == "invalid":
            send_response(handler, 400, '{"error":{"code":"invalid_argument","message":"invalid path"}}')
        elif status == "fenced" and "epoch=5" in handler.path:
            send_response(handler, 409, '{"error":{"code":"fenced","message":"acknowledged, but is lost"}}')
        else:
            sequence = int(handler.path.partition("?")[0].rpartition("/")[2])
            receipt = {"agent": "a", "sequence": sequence, "status": status.replace("fenced", "applied")}
            send_response(handler, 200, json.dumps(receipt))

    def test_dropped_save_does_not_get_another_writers_receipt(self) -> None:
        self.own_status = "fenced"
        with self.assertRaises(CutlogError) as raised:
            self.agent.save(self.files)
        self.assertEqual(raised.exception.code, "fenced")

    def test_retry_returns_the_outcome_of_a_durable_save(self) -> None:
        self.assertRaises(UnknownOutcomeError, self.agent.save, self.files)
        self.own_status = "applied"
        receipt = self.agent.retry_save()
        self.assertEqual(receipt and receipt.status, "applied")
        self.assertIsNone(self.agent.retry_save())

    def test_refused_save_does_not_hide_that_of_another_thread(self) -> None:
        self.own_status = "invalid"
        self.assertRaisesRegex(CutlogError, "invalid path", self.agent.save, self.files)
        self.own_status = "durable"
        with ThreadPoolExecutor(1) as worker:
            self.assertRaises(UnknownOutcomeError, worker.submit(self.agent.save, self.files).result)
        self.own_status = "applied"
        receipt = self.agent.retry_save()
        self.assertEqual(receipt and receipt.status, "applied")

    def test_each_thread_retries_its_own_save(self) -> None:
        with ThreadPoolExecutor(1) as first, ThreadPoolExecutor(1) as second:
            for thread in first, second:
                self.assertRaises(UnknownOutcomeError, thread.submit(self.agent.save, self.files).result)
            self.own_status = "applied"
            receipts = [thread.submit(self.agent.retry_save).result() for thread in (first, second)]
        self.assertEqual([receipt and receipt.sequence for receipt in receipts], [1, 2])
