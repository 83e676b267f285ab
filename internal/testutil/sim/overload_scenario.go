package sim

import (
	"fmt"
	"time"

	"github.com/civet-labs/cutlog/internal/deploy/clusterfile"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/logserver/replica"
)

const (
	// One simulated agent or save represents loadScale real ones, so that a seed takes seconds. Limits in bytes shrink alike.
	loadScale                             = 128
	overloadAgentCount, overloadFileCount = 30, 32
	// The bottleneck is nominalUtilization busy at nominalRate saves a second. Each kind of message takes at most maxMessageUtilization.
	nominalRate                               = 150
	nominalUtilization, maxMessageUtilization = 0.9, 0.35
	// measuredMessageTime is half of an exchange on a machine of two cores.
	measuredMessageTime = 50 * time.Microsecond
)

// measuredTimes are those of every node outside the bottleneck.
var measuredTimes = serviceTimes{measuredMessageTime.Seconds(), measuredMessageTime.Seconds(), 6e-9}

// bottleneck selects the slow nodes of an overload run.
type bottleneck struct {
	role cluster.Role
	// isSingleNode makes one node of the role slow: of the sequencers, the leader.
	isSingleNode bool
	// isRelayed makes the log servers offer to relay appends, for which this load is too light.
	isRelayed bool
}

func (b bottleneck) String() string {
	if b.isSingleNode {
		return fmt.Sprint("one ", b.role)
	}
	return fmt.Sprint("every ", b.role)
}

var bottleneckRoles = []cluster.Role{cluster.LogServer, cluster.Resolver, cluster.Indexer, cluster.Aggregator, cluster.Sequencer}

// selectBottleneck returns each bottleneck once in any ten consecutive seeds.
func selectBottleneck(seed uint64) bottleneck {
	roleCount := uint64(len(bottleneckRoles))
	return bottleneck{role: bottleneckRoles[seed%roleCount], isSingleNode: seed/roleCount%2 == 1}
}

func drawOverloadScenario(s *simulation) scenario {
	var paths []string
	for index := range overloadFileCount {
		paths = append(paths, fmt.Sprintf("directory-%d/file", index))
	}
	return scenario{
		paths: paths,
		counts: clusterfile.Counts{
			LogServers: drawElement(s, []int{6, 9}), Sequencers: 3, Aggregators: 2, Gateways: 1,
			Resolvers: drawElement(s, []int{2, 3}), Indexers: drawElement(s, []int{6, 8, 12}),
		},
		maxFlushLatency: 4 * time.Millisecond, paddingBytes: drawElement(s, []int{0, 500}),
		limits: limits{
			logServer:        replica.Limits{ResponseBytes: 4 << 20 / loadScale, ReportBytes: 128 << 10 / loadScale},
			queuedWriteCount: 256, lookupReceiptCount: protocol.MaxReceiptsPerCursor, callTimeout: 5 * time.Second,
			recentFeedBytes: 128 << 20 / loadScale, feedMessageBytes: 160 << 10 / loadScale, blockBytes: 48 << 10 / loadScale,
		},
	}
}

func (s *simulation) listSlowNodes(selected bottleneck) []*process {
	switch nodes := s.listNodes(selected.role); {
	case !selected.isSingleNode:
		return nodes
	case selected.role == cluster.Sequencer:
		return []*process{s.findLeader()}
	default:
		return []*process{drawElement(s, nodes)}
	}
}

// slowDownNodes draws the service times of nodes, whose usage is that of elapsed at nominalRate.
func (s *simulation) slowDownNodes(nodes []*process, elapsed time.Duration) {
	var peak usage
	for _, p := range nodes {
		used := p.processor.usage
		peak = usage{max(peak.nodeMessages, used.nodeMessages), max(peak.clientMessages, used.clientMessages), max(peak.bytes, used.bytes)}
	}
	drawMessageTime := func(minFactor, maxFactor time.Duration, messageCount float64) float64 {
		drawn := s.drawDuration(minFactor*measuredMessageTime, maxFactor*measuredMessageTime)
		return min(drawn.Seconds(), maxMessageUtilization*elapsed.Seconds()/messageCount)
	}
	times := serviceTimes{
		nodeMessages: drawMessageTime(1, 8, peak.nodeMessages), clientMessages: drawMessageTime(20, 100, peak.clientMessages),
	}
	messageSeconds := times.nodeMessages*peak.nodeMessages + times.clientMessages*peak.clientMessages
	times.bytes = (nominalUtilization*elapsed.Seconds() - messageSeconds) / peak.bytes
	for _, p := range nodes {
		p.processor.times = times
	}
}
