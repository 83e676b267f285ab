// Package status words the cluster's problems and their remedies.
package status

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/server/sequencer/checkpoints"
	"github.com/civet-labs/cutlog/internal/server/sequencer/controller"
	"github.com/civet-labs/cutlog/internal/server/sequencer/liveness"
	"github.com/civet-labs/cutlog/internal/server/sequencer/reconcile"
	"github.com/civet-labs/cutlog/internal/server/sequencer/segments"
)

const (
	// maxListedAgents bounds the length of one problem.
	maxListedAgents = 100
)

// Reporter builds one status.
type Reporter struct {
	*controller.Environment
	GetOwnHealth func() cluster.Health
	IsTakingOver bool
	// Leader is nil unless this sequencer serves as the leader.
	Leader *LeaderReporter
}

// LeaderReporter describes the problems that only the leader's controllers know.
type LeaderReporter struct {
	*controller.Term
	Segments    *segments.Controller
	Reconciler  *reconcile.Controller
	Checkpoints *checkpoints.Controller
	// DescribeRetentionProblems returns what keeps the maximum age from being enforced.
	DescribeRetentionProblems func() []string
}

// GetStatus describes the cluster as this sequencer sees it.
func (r *Reporter) GetStatus() *cluster.Status {
	view := r.Views.Get()
	status := cluster.BuildStatus(view, r.Leadership.Leader, func(index int) cluster.Observation {
		id := view.Nodes[index].ID
		observation := r.observeNode(id)
		observation.UnreachablePeers = cluster.NewNodeIDList(r.Peers.FilterUnreachablePeers(id, observation.UnreachablePeers.ToSlice())...)
		if r.Peers.GetPeer(id).IsDuplicated(r.Now) {
			observation.Detail = cluster.JoinDetails(liveness.DuplicateDetail, observation.Detail)
		}
		return observation
	})
	if r.Leadership.Leader == 0 {
		status.Problems = slices.Insert(status.Problems, 0, "the sequencers have no leader: "+cluster.NoLeaderEffect)
	}
	for _, node := range status.Nodes {
		if (node.Role == cluster.Indexer || node.Role == cluster.Resolver) && node.Healthy && r.Peers.IsLagging(node.Position) {
			status.Problems = append(status.Problems, fmt.Sprintf("%s lags: it is at position %d of %d", node.Name, node.Position, status.Position))
		}
	}
	if status.Archive = r.GetArchiveStatus(); r.Leader != nil {
		status.Problems = append(status.Problems, slices.Concat(r.Leader.describeDegradedSegments(), describeReducedVoters(view),
			describeReducedResolvers(view), describeColocatedRoles(view), describeColocatedShardMembers(view), describeCriticalZones(view),
			r.Leader.describeArchiveProblems(), r.Leader.DescribeRetentionProblems(),
			r.Leader.describeWaitingLogs(), r.Leader.describeDrains(status.Nodes), r.Leader.describeBlockedReplacements())...)
		r.Leader.describeAcquisitions(view, status.Groups)
	} else if leader := r.Leadership.Leader; leader != 0 && !r.IsTakingOver {
		status.Problems = append(status.Problems,
			fmt.Sprintf("this list is incomplete: the leader, %s, gave no status", r.GetNodeName(leader)))
	}
	return status
}

func (r *Reporter) observeNode(id cluster.NodeID) cluster.Observation {
	observed := r.Peers.GetPeer(id)
	switch {
	case id == r.Self:
		health, current := observed.Health, r.GetOwnHealth()
		health.SetRoleState(current.Ready, current.Detail)
		health.Position = current.Position
		return cluster.Observation{Health: health}
	case observed.IsUp(r.Now):
		health := observed.Health
		if observed.IsSuspect(r.Now) {
			health.Detail = cmp.Or(health.Detail, "its connection broke, or its heartbeats are late")
		} else if observed.IsUnacknowledged {
			health.Detail = cmp.Or(health.Detail, "it receives nothing from "+r.GetNodeName(r.Self))
		}
		return cluster.Observation{Health: health}
	case observed.Boot == 0:
		return cluster.Observation{Health: cluster.Health{Detail: cluster.JoinDetails("no heartbeat yet", observed.FailureCause)}, IsDown: true}
	}
	detail := fmt.Sprintf("no heartbeat for %s", (r.Now - observed.LastSeen).Round(time.Second))
	return cluster.Observation{Health: cluster.Health{Detail: cluster.JoinDetails(detail, observed.FailureCause)}, IsDown: true}
}

func (r *LeaderReporter) describeWaitingLogs() (problems []string) {
	type waitSummary struct {
		segmentCount int
		minAgent     string
		// agents is filled only if isBlocked is set.
		isBlocked bool
		agents    []string
	}
	groups := map[segments.Wait]*waitSummary{}
	r.Segments.Sweeper.VisitWaits(func(agent string, key segments.Wait) {
		group := groups[key]
		if group == nil {
			group = &waitSummary{minAgent: agent, isBlocked: key.IsLost || key.Awaited[0] == 0 && r.Segments.Sweeper.IsShardIncomplete(key.Shard)}
			groups[key] = group
		}
		group.segmentCount, group.minAgent = group.segmentCount+1, min(group.minAgent, agent)
		if group.isBlocked {
			group.agents = append(group.agents, agent)
		}
	})
	for key, group := range groups {
		subject := fmt.Sprintf("%d segments on shard %d, such as one of agent %s,", group.segmentCount, key.Shard, group.minAgent)
		awaited := slices.DeleteFunc(key.Awaited[:], func(id cluster.NodeID) bool { return id == 0 })
		if group.isBlocked {
			problems = append(problems, describeBlockedAgents(key.Shard, group.agents))
		} else if len(awaited) == 0 {
			problems = append(problems, subject+" hold saves that have no position yet: they wait for the shard's log servers and a resolver")
		} else {
			problems = append(problems, subject+" cannot be recovered, so their agents cannot be "+
				"reopened: they wait for "+r.FormatNodeNames(awaited)+r.describeForcedRemoval(awaited))
		}
	}
	slices.Sort(problems)
	return problems
}

// describeForcedRemoval returns the remedy for those of servers that are down.
func (r *LeaderReporter) describeForcedRemoval(servers []cluster.NodeID) string {
	var commands []string
	for _, id := range servers {
		if r.Peers.IsDown(id) {
			commands = append(commands, fmt.Sprintf("cutlog node remove %s --force --accept-data-loss --assume-stopped %[1]s", r.GetNodeName(id)))
		}
	}
	if len(commands) == 0 {
		return ""
	}
	return "; start them or, if they are stopped and their disks are gone for good, run `" + strings.Join(commands, " && ") + "`"
}

func describeBlockedAgents(shard cluster.ShardID, names []string) string {
	slices.Sort(names)
	names = slices.Compact(names)
	return fmt.Sprintf("shard %d blocks %d agents (%s), whose saves may be lost: each of its log servers has reported missing records; "+
		`see "Lost saves" in docs/operations.md`, shard, len(names), strings.Join(names[:min(len(names), maxListedAgents)], ", "))
}

func (r *LeaderReporter) describeBlockedReplacements() (problems []string) {
	for dead, cause := range r.Reconciler.Repairer.ListBlockedReplacements {
		problems = append(problems, fmt.Sprintf("%s cannot be replaced: %v", dead.Name, cause))
	}
	return problems
}
