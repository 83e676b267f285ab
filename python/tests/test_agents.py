"""The listing and the suspension of agents, against the cluster that the CUTLOG_ variables name."""

import unittest
import uuid

from cutlog import Client, CutlogError, Operation


class AgentsTest(unittest.TestCase):
    def test_suspended_agent_continues_after_a_resume(self) -> None:
        with Client(timeout=120) as client:
            name = uuid.uuid4().hex
            agent, creation = client.open_agent(name + ".1"), [Operation("put", name, "abc", base_version=0)]
            agent.save(creation)
            position = agent.save(creation).position
            (summary,) = client.suspend_agents(name + ".?")
            self.assertEqual((summary.last_sequence, summary.last_position), (2, position))
            self.assertEqual((summary.byte_count, summary.conflict_count, summary.is_suspended), (6, 1, True))
            with self.assertRaisesRegex(CutlogError, "^agent_suspended"):
                agent.save(creation)
            with self.assertRaisesRegex(CutlogError, "^agent_suspended"):
                client.open_agent(agent.name)
            client.resume_agents(agent.name)
            self.assertEqual(client.open_agent(agent.name).save(creation).sequence, 3)
            self.assertEqual([listed.is_suspended for listed in client.list_agents(name + "*")], [False])
