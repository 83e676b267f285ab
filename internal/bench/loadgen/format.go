package loadgen

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
)

func (l Latency) String() string {
	return fmt.Sprintf("p50 %.2f ms, p99 %.2f ms, p99.9 %.2f ms, max %.2f ms", l.P50, l.P99, l.P999, l.Max)
}

// table is a list of labelled lines.
type table struct{ *tabwriter.Writer }

func (t table) addRow(label, format string, arguments ...any) {
	fmt.Fprintf(t, "%s\t%s\n", label, fmt.Sprintf(format, arguments...))
}

func (t table) addErrors(errors Errors) {
	if len(errors.ErrorCounts) > 0 {
		t.addRow("  errors", "%v; the first: %s", errors.ErrorCounts, errors.FirstError)
	}
}

func (t table) addSaves(name string, saves *SaveReport) {
	t.addRow(name, "%.0f/s: %d offered, %d applied (%.0f/s), %d conflicts, %d refused, %d unanswered",
		saves.SavesPerSecond, saves.Offered, saves.Applied, saves.AppliedPerSecond, saves.Conflicts, saves.Refused, saves.Unanswered)
	t.addRow("  acknowledgement", "%s", saves.Ack)
	t.addRow("  outcome", "%s", saves.Outcome)
	if saves.Burst != nil {
		t.addRow("  burst acknowledgement", "%s", saves.Burst.Ack)
		t.addRow("  burst outcome", "%s", saves.Burst.Outcome)
	}
	t.addRow("  send delay", "%s", saves.SendDelay)
	t.addErrors(saves.Errors)
}

func (t table) addAgents(agents *AgentReport) {
	t.addRow("agents", "%d, of which %d had no outcome; the others had one after %.2f s",
		agents.Count, agents.UnservedCount, agents.AllSavedSeconds)
	t.addRow("  worst served", "%.1f%% of its saves without an outcome; waited %.0f ms for any outcome",
		100*agents.MaxFailedFraction, agents.MaxStarvation)
	if agents.StartCount > 0 {
		t.addRow("  starts", "%d, with %d deaths; %s", agents.StartCount, agents.DeathCount, agents.Start)
	}
	t.addErrors(agents.Errors)
}

// Format returns the report as text for a terminal.
func (r *Report) Format() string {
	var text strings.Builder
	rows := table{tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)}
	for _, window := range r.Timeline {
		rows.addRow(fmt.Sprintf("%.2f s", window.StartSeconds),
			"%d offered, %d refused, %d unanswered; longest acknowledgement %.1f ms, outcome %.1f ms",
			window.Offered, window.Refused, window.Unanswered, window.MaxAck, window.MaxOutcome)
	}
	rows.addSaves("saves", &r.SaveReport)
	if r.Edits != nil {
		if rows.addEdits("edits", &r.Edits.EditCounts); r.Edits.Burst != nil {
			rows.addEdits("burst edits", r.Edits.Burst)
		}
		rows.addErrors(r.Edits.Errors)
	}
	rows.addAgents(&r.Agents)
	for _, name := range slices.Sorted(maps.Keys(r.SideSaves)) {
		rows.addSaves(name, r.SideSaves[name])
	}
	for _, name := range slices.Sorted(maps.Keys(r.Reads)) {
		reads := r.Reads[name]
		rows.addRow(name, "%d completed, %.0f items/s; %s", reads.Completed, reads.ItemsPerSecond, reads.Latency)
		rows.addErrors(reads.Errors)
	}
	var costs []string
	for _, role := range slices.Sorted(maps.Keys(r.ServerCPUPerSave)) {
		costs = append(costs, fmt.Sprintf("%s %.1f µs", role, r.ServerCPUPerSave[role]))
	}
	rows.addRow("server CPU per save", "%s", strings.Join(costs, ", "))
	rows.addRow("client CPU per save", "%.1f µs", r.ClientCPUPerSave)
	usage := r.UsagePerSave[totalUsageName]
	rows.addRow("servers per save", "%.2f packets, %.4f new connections, %.0f bytes written, %.0f bytes stored",
		usage.Packets, usage.Connections, usage.WrittenBytes, usage.StoredBytes)
	if r.WorkerCount > 1 {
		rows.addRow("workers", "%d, which started within %.0f ms", r.WorkerCount, r.StartSkew)
	}
	if len(r.UnsampledNodes) > 0 {
		rows.addRow("nodes without metrics", "%s", strings.Join(r.UnsampledNodes, ", "))
	}
	rows.addRow("elections", "%d", r.Elections)
	if r.Verification != nil {
		rows.addRow("history", "%s", r.Verification)
	} else {
		rows.addRow("history", "%s", map[bool]string{true: "verified by each worker", false: "not verified"}[r.Verified])
	}
	_ = rows.Flush() // a strings.Builder cannot fail
	for _, phase := range r.Phases {
		text.WriteString(phase.format())
	}
	return text.String()
}
