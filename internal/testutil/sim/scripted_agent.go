package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/access/writer"
	"github.com/civet-labs/cutlog/internal/model/cluster"
)

// scriptedAgent has its own client, and saves only when a fault sequence tells it to.
type scriptedAgent struct {
	client *process
	log    *writer.Log
}

// startScriptedAgent does not wait for the open.
func (s *simulation) startScriptedAgent(name string) scriptedAgent {
	s.startClient()
	agent := scriptedAgent{client: s.clients[len(s.clients)-1]}
	agent.client.execute(func() {
		m := agent.client.machine.(*clientMachine)
		m.openAgent(name, new(openRequest))
		agent.log = m.ListLogs()[0]
	})
	return agent
}

// openScriptedAgent returns an agent with one published save.
func (s *simulation) openScriptedAgent(name string) scriptedAgent {
	agent := s.startScriptedAgent(name)
	agent.waitUntil("its open", failoverTimeout, agent.log.IsWritable)
	agent.waitForOutcome(agent.submitSave())
	return agent
}

func (a scriptedAgent) submitSave() (submitted *save) {
	a.client.execute(func() { submitted = a.client.machine.(*clientMachine).submitSave(a.log) })
	return submitted
}

// saveDurably fails the run unless a new save is acknowledged within timeout.
func (a scriptedAgent) saveDurably(condition string, timeout time.Duration) *save {
	submitted := a.submitSave()
	a.waitUntil("an acknowledgement "+condition, timeout, func() bool { return submitted.segment != 0 })
	return submitted
}

// waitForOutcome also returns if the writer has reported submitted as unresolved.
func (a scriptedAgent) waitForOutcome(submitted *save) {
	a.waitUntil(fmt.Sprint("the outcome of ", submitted), failoverTimeout,
		func() bool { return a.log.FindAttachment(submitted.sequence) == nil })
}

func (a scriptedAgent) waitUntil(goal string, timeout time.Duration, isReached func() bool) {
	a.client.simulation.waitUntil(goal, timeout, func() error {
		if !isReached() {
			return errors.New(a.log.GetAgent() + ": " + a.log.DescribeDelay())
		}
		return nil
	})
}

// listReplicas returns those of the agent's segment, in random order.
func (a scriptedAgent) listReplicas() []*process {
	s, segment := a.client.simulation, a.log.GetSegment()
	return shuffleElements(s, filterProcesses(s.nodes, func(p *process) bool { return segment.FindReplica(p.address.GetNode()) >= 0 }))
}

// listResolvingNodes includes every indexer, because any may substitute for the resolvers.
func (s *simulation) listResolvingNodes() []*process {
	return slices.Concat(s.listNodes(cluster.Resolver), s.listNodes(cluster.Indexer))
}

// blockReports keeps the records of servers uncut, and their headers from the resolvers.
func (s *simulation) blockReports(servers ...*process) (undo func()) {
	return s.blockRoutes(servers, append(s.listResolvingNodes(), s.listNodes(cluster.Aggregator)...), false)
}
