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
	// reopenRate is the chance that a client's next action opens or takes over an agent.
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

func drawScenario(w *world) scenario {
	s := scenario{
		counts: clusterfile.Counts{
			LogServers: drawElement(w, []int{3, 3, 6}), Sequencers: drawElement(w, []int{3, 3, 3, 5}),
			Aggregators: drawElement(w, []int{0, 2}), Indexers: 2, Gateways: 1,
		},
		agentCount: 1 + w.random.IntN(maxAgentCount), clientCount: 2 + w.random.IntN(2),
		saveGap: w.drawDuration(20*time.Millisecond, 500*time.Millisecond), faultGap: w.drawDuration(200*time.Millisecond, 4*time.Second),
		faultPeriod: w.drawDuration(2*time.Second, 12*time.Second), reopenRate: drawElement(w, []float64{0.002, 0.02, 0.1}),
		maxFlushLatency: drawElement(w, []time.Duration{time.Millisecond, 10 * time.Millisecond, 30 * time.Millisecond}),
		clockSpread:     drawElement(w, []float64{0, 0.5}), disconnectRate: drawElement(w, []float64{0, 0.2}),
		retainedEntries: drawElement(w, []uint64{0, 4, 50}), windowPositions: drawElement(w, []uint64{0, 8}),
		headerBudgetBytes: drawElement(w, []int{0, 2000}),
	}
	for len(s.faults) == 0 {
		for _, candidate := range allFaults {
			if w.drawChance(0.4) {
				s.faults = append(s.faults, candidate)
			}
		}
	}
	if w.drawChance(0.25) {
		s.counts.SpareLogServers, s.counts.SpareSequencers = 1+w.random.IntN(2), w.random.IntN(2)
		s.replaceAfter = w.drawDuration(time.Second, 4*time.Second)
	}
	return s
}

var machineConstructors = map[cluster.Role]func(*process) machine{
	cluster.LogServer: newLogServer, cluster.Sequencer: newSequencer, cluster.Aggregator: newAggregator, cluster.Indexer: newIndexer,
}

func (w *world) addProcess(name string, address protocol.Address, role cluster.Role, newMachine func(*process) machine) *process {
	p := &process{world: w, name: name, address: address, role: role, newMachine: newMachine, views: cluster.NewViewHolder(w.initialView)}
	w.processes[address] = p
	return p
}

func (w *world) createCluster() error {
	file, err := clusterfile.Plan(w.scenario.counts)
	if err != nil {
		return err
	}
	file.ClusterID = "simulation"
	for index := range file.Nodes {
		file.Nodes[index].Host = file.Nodes[index].Name
		file.Nodes[index].Address = fmt.Sprint("127.0.0.1:", index+1)
	}
	w.initialView, w.newestView = file.GetView(), file.GetView()
	w.newestView.Version = 1
	for _, member := range w.initialView.Nodes {
		if newMachine := machineConstructors[member.Role]; newMachine != nil {
			p := w.addProcess(member.Name, protocol.AddressOf(member.ID), member.Role, newMachine)
			if member.Role == cluster.Sequencer && !member.Spare {
				storage := consensus.NewMemoryStorage()
				sequencer.BootstrapMemory(storage, w.newestView)
				p.storage = raftStorage{storage, w.random}
			}
			p.mayLoseDisk = member.Role == cluster.Indexer
			w.nodes = append(w.nodes, p)
		}
	}
	w.selectDiskFaultTargets()
	return nil
}

// selectDiskFaultTargets keeps losses within what the cluster tolerates: one member of
// each shard and a minority of the sequencers. A replacement by a spare is such
// a loss too, so a scenario has either spares or disk losses.
func (w *world) selectDiskFaultTargets() {
	if w.scenario.replaceAfter != 0 {
		return
	}
	for _, shard := range w.initialView.Shards {
		w.processes[protocol.AddressOf(drawElement(w, shard.Members[:]))].mayLoseDisk = true
	}
	sequencers := w.listNodes(cluster.Sequencer)
	for range (len(sequencers) - 1) / 2 {
		drawElement(w, sequencers).mayLoseDisk = true
	}
}
