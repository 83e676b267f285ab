package sim

import (
	"fmt"
	"time"

	"github.com/civet-labs/cutlog/internal/deploy/clusterfile"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer"
	"github.com/civet-labs/cutlog/internal/server/sequencer/consensus"
)

const maxAgentCount = 4

// scenario holds the settings that a seed draws once. Each seed uses only some
// kinds of fault, so that rare combinations are not masked by common ones.
type scenario struct {
	counts                  clusterfile.Counts
	agentCount, clientCount int
	// saveGap and faultGap are the longest times between saves and between faults.
	saveGap, faultGap, faultPeriod time.Duration
	// reopenRate is the chance that a client'drawn next action opens or takes over an agent.
	reopenRate float64
	faults     []fault

	maxFlushLatency             time.Duration
	clockSpread, disconnectRate float64
	// Small values force snapshots, header fetches and flow control.
	retainedEntries, windowPositions uint64
	headerBudgetBytes                int
	// replaceAfter is 0 in a scenario without spares.
	replaceAfter time.Duration
}

func drawScenario(s *simulation) scenario {
	drawn := scenario{
		counts: clusterfile.Counts{
			LogServers: drawElement(s, []int{3, 3, 6}), Sequencers: drawElement(s, []int{3, 3, 3, 5}),
			Aggregators: drawElement(s, []int{0, 2}), Indexers: 2, Gateways: 1,
		},
		agentCount: 1 + s.random.IntN(maxAgentCount), clientCount: 2 + s.random.IntN(2),
		saveGap: s.drawDuration(20*time.Millisecond, 500*time.Millisecond), faultGap: s.drawDuration(200*time.Millisecond, 4*time.Second),
		faultPeriod: s.drawDuration(2*time.Second, 12*time.Second), reopenRate: drawElement(s, []float64{0.002, 0.02, 0.1}),
		maxFlushLatency: drawElement(s, []time.Duration{time.Millisecond, 10 * time.Millisecond, 30 * time.Millisecond}),
		clockSpread:     drawElement(s, []float64{0, 0.5}), disconnectRate: drawElement(s, []float64{0, 0.2}),
		retainedEntries: drawElement(s, []uint64{0, 4, 50}), windowPositions: drawElement(s, []uint64{0, 8}),
		headerBudgetBytes: drawElement(s, []int{0, 2000}),
	}
	for len(drawn.faults) == 0 {
		for _, candidate := range allFaults {
			if s.drawChance(0.4) {
				drawn.faults = append(drawn.faults, candidate)
			}
		}
	}
	if s.drawChance(0.25) {
		drawn.counts.SpareLogServers, drawn.counts.SpareSequencers = 1+s.random.IntN(2), s.random.IntN(2)
		drawn.replaceAfter = s.drawDuration(time.Second, 4*time.Second)
	}
	return drawn
}

var machineConstructors = map[cluster.Role]func(*process) machine{
	cluster.LogServer: newLogServer, cluster.Sequencer: newSequencer, cluster.Aggregator: newAggregator, cluster.Indexer: newIndexer,
}

func (s *simulation) addProcess(name string, address protocol.Address, role cluster.Role, newMachine func(*process) machine) *process {
	p := &process{simulation: s, name: name, address: address, role: role, newMachine: newMachine, views: cluster.NewViewHolder(s.initialView)}
	s.processes[address] = p
	return p
}

func (s *simulation) createCluster() error {
	file, err := clusterfile.Plan(s.scenario.counts)
	if err != nil {
		return err
	}
	file.ClusterID = "simulation"
	for index := range file.Nodes {
		file.Nodes[index].Host = file.Nodes[index].Name
		file.Nodes[index].Address = fmt.Sprint("127.0.0.1:", index+1)
	}
	s.initialView, s.newestView = file.GetView(), file.GetView()
	s.newestView.Version = 1
	for _, member := range s.initialView.Nodes {
		if newMachine := machineConstructors[member.Role]; newMachine != nil {
			p := s.addProcess(member.Name, protocol.AddressOf(member.ID), member.Role, newMachine)
			if member.Role == cluster.Sequencer && !member.Spare {
				storage := consensus.NewMemoryStorage()
				sequencer.BootstrapMemory(storage, s.newestView)
				p.storage = raftStorage{storage, s.random}
			}
			p.mayLoseDisk = member.Role == cluster.Indexer
			s.nodes = append(s.nodes, p)
		}
	}
	s.selectDiskFaultTargets()
	return nil
}

// selectDiskFaultTargets keeps losses within what the cluster tolerates: one member of
// each shard and a minority of the sequencers. A replacement by a spare is such
// a loss too, so a scenario has either spares or disk losses.
func (s *simulation) selectDiskFaultTargets() {
	if s.scenario.replaceAfter != 0 {
		return
	}
	for _, shard := range s.initialView.Shards {
		s.processes[protocol.AddressOf(drawElement(s, shard.Members[:]))].mayLoseDisk = true
	}
	sequencers := s.listNodes(cluster.Sequencer)
	for range (len(sequencers) - 1) / 2 {
		drawElement(s, sequencers).mayLoseDisk = true
	}
}
