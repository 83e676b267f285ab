"""Two writers with one agent name."""

import unittest
import uuid
from unittest import mock

from cutlog import Agent, Client, CutlogError, Operation


class RivalTest(unittest.TestCase):
    def setUp(self) -> None:
        self.client = Client(timeout=120)
        self.addCleanup(self.client.close)
        self.name = uuid.uuid4().hex
        self.lock = [Operation("put", f"{self.name}/lock", "locked", base_version=0)]

    def interrupt_save(self, agent: Agent) -> None:
        interruption = mock.patch("cutlog.transport.Transport.fetch_json", side_effect=KeyboardInterrupt)
        with interruption, self.assertRaises(KeyboardInterrupt):
            agent.save(self.lock)

    def test_only_one_writer_creates_the_lock(self) -> None:
        fenced, current = self.client.open_agent(self.name), self.client.open_agent(self.name)
        self.assertEqual(current.save(self.lock).status, "applied")
        with self.assertRaisesRegex(CutlogError, "fenced"):
            fenced.save(self.lock)

    def test_retry_returns_only_the_writers_own_receipt(self) -> None:
        fenced = self.client.open_agent(self.name)
        self.interrupt_save(fenced)
        current = self.client.open_agent(self.name)
        self.interrupt_save(current)
        self.assertEqual(current.retry_save(), self.client.get_receipt(self.name, 1, wait=True))
        self.assertIsNone(current.retry_save())
        self.assertRaisesRegex(CutlogError, "fenced", self.client.get_receipt, self.name, 1, epoch=fenced.epoch)
        with self.assertRaisesRegex(CutlogError, "fenced"):
            fenced.retry_save()
