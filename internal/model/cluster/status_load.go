package cluster

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/platform/codec"
)

// overloadMilliseconds of sustained waiting are a problem. Busy processors alone are none.
const overloadMilliseconds = 1000

// QueueWait is the time for which a tenth of the work in a queue has waited, in each of the last three seconds.
type QueueWait struct {
	Queue        string `json:"queue"`
	Milliseconds uint32 `json:"milliseconds"`
}

// Code implements codec.Value.
func (w *QueueWait) Code(c *codec.Coder) {
	c.String(&w.Queue)
	codec.Uint(c, &w.Milliseconds)
}

func (w QueueWait) String() string {
	return fmt.Sprintf("%s in the queue %s", time.Duration(w.Milliseconds)*time.Millisecond, w.Queue)
}

// Load is a node's recent load.
type Load struct {
	// The percentages are of the processors on which the node may run. The machine's includes the kernel and other processes.
	MachineCPUPercent uint8 `json:"machine_cpu_percent"`
	ProcessCPUPercent uint8 `json:"process_cpu_percent"`
	// LocalWait is the longest wait for this node, and RemoteWait the longest of this node for others.
	LocalWait  QueueWait `json:"local_wait,omitzero"`
	RemoteWait QueueWait `json:"remote_wait,omitzero"`
}

// Code implements codec.Value.
func (l *Load) Code(c *codec.Coder) {
	codec.Uint(c, &l.MachineCPUPercent)
	codec.Uint(c, &l.ProcessCPUPercent)
	l.LocalWait.Code(c)
	l.RemoteWait.Code(c)
}

// IsOverloaded reports whether requests keep waiting long for the node itself.
func (l *Load) IsOverloaded() bool { return l.LocalWait.Milliseconds >= overloadMilliseconds }

// ComputeUtilization returns the share that the node uses of the processor time that it could have, or 1 if it is overloaded.
func (l *Load) ComputeUtilization() float64 {
	if l.IsOverloaded() {
		return 1
	}
	used, idle := float64(l.ProcessCPUPercent), 100-float64(l.MachineCPUPercent)
	return used / max(used+idle, 1)
}

// findBusiestNode ranks by waits, in steps that hide the time of a normal flush, and then by processors.
// The process's share tells apart the nodes of one machine.
func findBusiestNode(nodes []NodeStatus) string {
	if len(nodes) == 0 {
		return ""
	}
	getRank := func(load Load) []int {
		return []int{int(load.LocalWait.Milliseconds / (overloadMilliseconds / 10)), int(load.MachineCPUPercent) + int(load.ProcessCPUPercent)}
	}
	return slices.MaxFunc(nodes, func(a, b NodeStatus) int { return slices.Compare(getRank(a.Load), getRank(b.Load)) }).Name
}

// describeLongWaits returns a problem for each role that has long waits, about its node with the longest.
func describeLongWaits(nodes []NodeStatus, getWait func(Load) QueueWait, condition string) (problems []string) {
	for _, role := range Roles {
		waiting := slices.DeleteFunc(slices.Clone(nodes), func(node NodeStatus) bool {
			return node.Role != role || getWait(node.Load).Milliseconds < overloadMilliseconds
		})
		if len(waiting) == 0 {
			continue
		}
		worst := slices.MaxFunc(waiting, func(a, b NodeStatus) int {
			return cmp.Compare(getWait(a.Load).Milliseconds, getWait(b.Load).Milliseconds)
		})
		problem := fmt.Sprintf("%s %s: requests wait %s; its machine is %d%% busy, and the node itself uses %d%%",
			worst.Name, condition, getWait(worst.Load), worst.Load.MachineCPUPercent, worst.Load.ProcessCPUPercent)
		if len(waiting) > 1 {
			problem += fmt.Sprintf(" (the worst of %d such %ss)", len(waiting), role)
		}
		problems = append(problems, problem)
	}
	return problems
}

// addLoadProblems lists overloaded nodes first, because they cause other problems.
// A wait for another node is only a symptom, so it is listed only if nothing else explains it.
func (s *Status) addLoadProblems() {
	overloads := describeLongWaits(s.Nodes, func(load Load) QueueWait { return load.LocalWait }, "is overloaded")
	if s.Problems = slices.Insert(s.Problems, 0, overloads...); len(s.Problems) == 0 {
		s.Problems = append(s.Problems, describeLongWaits(s.Nodes, func(load Load) QueueWait { return load.RemoteWait }, "waits for others")...)
	}
}
