package loadgen

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/civet-labs/cutlog/internal/platform/load"
)

// maxListedQueues keeps the text short. The JSON report has every queue of every process.
const maxListedQueues = 10

// formatNumber prints three significant digits, with a decimal prefix.
func formatNumber(value float64) string {
	prefixIndex, prefixes := 0, []string{"", "k", "M", "G", "T"}
	for ; value >= 999.5 && prefixIndex < len(prefixes)-1; prefixIndex++ {
		value /= 1000
	}
	if value > 0 && value < 1 {
		return strconv.FormatFloat(value, 'f', 2, 64)
	}
	return strconv.FormatFloat(value, 'g', 3, 64) + prefixes[prefixIndex]
}

// formatTable aligns the cells of rows, after an empty line.
func formatTable(rows [][]string) string {
	var text strings.Builder
	writer := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	for _, row := range rows {
		fmt.Fprintln(writer, strings.Join(row, "\t"))
	}
	_ = writer.Flush() // a strings.Builder cannot fail
	return "\n" + text.String()
}

func formatRow(label string, values ...float64) []string {
	row := []string{label}
	for _, value := range values {
		row = append(row, formatNumber(value))
	}
	return row
}

type loadColumn struct {
	// perSaveHeading is empty for a value that is not a rate.
	heading, perSaveHeading string
	getValue                func(ProcessLoad) float64
}

var loadColumns = []loadColumn{
	{"machine%", "", func(p ProcessLoad) float64 { return p.MachineCPU }},
	{"stolen%", "", func(p ProcessLoad) float64 { return p.StolenCPU }},
	{"cores", "", func(p ProcessLoad) float64 { return p.ProcessCores }},
	{"msg in/s", "msg in", func(p ProcessLoad) float64 { return p.ReceivedMessages }},
	{"msg out/s", "msg out", func(p ProcessLoad) float64 { return p.SentMessages }},
	{"B in/s", "B in", func(p ProcessLoad) float64 { return p.ReceivedBytes }},
	{"B out/s", "B out", func(p ProcessLoad) float64 { return p.SentBytes }},
	{"writes/s", "writes", func(p ProcessLoad) float64 { return p.SocketWrites }},
	{"packets/s", "packets", func(p ProcessLoad) float64 { return p.Packets }},
	{"disk B/s", "disk B", func(p ProcessLoad) float64 { return p.DiskBytes }},
	{"memory", "", func(p ProcessLoad) float64 { return p.MemoryBytes }},
}

// rankProcesses returns the median and the highest of processes by getValue.
func rankProcesses(processes []ProcessLoad, getValue func(ProcessLoad) float64) (median, highest ProcessLoad) {
	sorted := slices.SortedFunc(slices.Values(processes), func(a, b ProcessLoad) int { return cmp.Compare(getValue(a), getValue(b)) })
	return sorted[(len(sorted)-1)/2], sorted[len(sorted)-1]
}

func (p *Phase) format() string {
	outcomeRate, roles := float64(p.Applied+p.Conflicts)/p.Seconds, map[string][]ProcessLoad{}
	text := fmt.Sprintf("\n== %s, %.0f s: %.0f offered/s, %.0f outcomes/s, %.0f applied/s; a save has %.0f bytes\n",
		p.Name, p.Seconds, float64(p.Offered)/p.Seconds, outcomeRate, float64(p.Applied)/p.Seconds, p.RecordBytes)
	if len(p.UnsampledNodes) > 0 {
		text += "nodes without metrics: " + strings.Join(p.UnsampledNodes, ", ") + "\n"
	}
	latencies := [][]string{{"latency", "p50 ms", "p99 ms", "p99.9 ms", "max ms"}, p.Outcome.formatRow("outcome")}
	for _, name := range slices.Sorted(maps.Keys(p.Reads)) {
		latencies = append(latencies, p.Reads[name].formatRow(name))
	}
	for _, process := range p.Processes {
		roles[process.Role] = append(roles[process.Role], process)
	}
	return text + formatTable(latencies) + formatRoles(roles) + formatQueues(roles) + formatCostsPerSave(roles, outcomeRate)
}

func (l Latency) formatRow(label string) []string {
	return formatRow(label, l.P50, l.P99, l.P999, l.Max)
}

// formatRoles names the node with the busiest machine and, if that is clearly another, the one with the busiest process.
func formatRoles(roles map[string][]ProcessLoad) string {
	rows := [][]string{{"role", "node"}}
	for _, column := range loadColumns {
		rows[0] = append(rows[0], column.heading)
	}
	for _, role := range slices.Sorted(maps.Keys(roles)) {
		processes, label := roles[role], fmt.Sprintf("%s (%d)", role, len(roles[role]))
		addRow := func(name string, selectProcess func(median, highest ProcessLoad) ProcessLoad) {
			row := []string{label, name}
			for _, column := range loadColumns {
				row = append(row, formatNumber(column.getValue(selectProcess(rankProcesses(processes, column.getValue)))))
			}
			rows, label = append(rows, row), ""
		}
		if len(processes) > 1 {
			addRow("median", func(median, _ ProcessLoad) ProcessLoad { return median })
			addRow("maximum", func(_, highest ProcessLoad) ProcessLoad { return highest })
		}
		_, byMachine := rankProcesses(processes, func(p ProcessLoad) float64 { return p.MachineCPU })
		_, byProcess := rankProcesses(processes, func(p ProcessLoad) float64 { return p.ProcessCores })
		if addRow(byMachine.Name, func(_, _ ProcessLoad) ProcessLoad { return byMachine }); byProcess.ProcessCores > 1.25*byMachine.ProcessCores {
			addRow(byProcess.Name, func(_, _ ProcessLoad) ProcessLoad { return byProcess })
		}
	}
	return formatTable(rows)
}

// formatQueues lists the queues with the highest p99 on any process.
func formatQueues(roles map[string][]ProcessLoad) string {
	type queueRow struct {
		p99   float64
		cells []string
	}
	var queues []queueRow
	for role, processes := range roles {
		for _, queue := range load.Queues {
			median, worst := rankProcesses(processes, func(p ProcessLoad) float64 { return p.Queues[queue.Name].P99 })
			if waits, found := worst.Queues[queue.Name]; found {
				cells := formatRow(role+" "+queue.Name, median.Queues[queue.Name].Mean, median.Queues[queue.Name].P99)
				queues = append(queues, queueRow{waits.P99, append(cells, formatRow(worst.Name, waits.Mean, waits.P99, waits.Count)...)})
			}
		}
	}
	slices.SortFunc(queues, func(a, b queueRow) int { return cmp.Compare(b.p99, a.p99) })
	rows := [][]string{{"longest queues", "median: mean ms", "p99 ms", "worst node", "mean ms", "p99 ms", "waits/s"}}
	for _, queue := range queues[:min(len(queues), maxListedQueues)] {
		rows = append(rows, queue.cells)
	}
	return formatTable(rows)
}

func formatCostsPerSave(roles map[string][]ProcessLoad, outcomeRate float64) string {
	columns := []loadColumn{{"", "CPU µs", func(p ProcessLoad) float64 { return p.ProcessCores * 1e6 }}}
	columns = slices.DeleteFunc(append(columns, loadColumns...), func(column loadColumn) bool { return column.perSaveHeading == "" })
	rows, serverCosts := [][]string{{"per save"}}, make([]float64, len(columns))
	for _, column := range columns {
		rows[0] = append(rows[0], column.perSaveHeading)
	}
	for _, role := range slices.Sorted(maps.Keys(roles)) {
		costs := make([]float64, len(columns))
		for index, column := range columns {
			for _, process := range roles[role] {
				costs[index] += computeRatio(column.getValue(process), outcomeRate)
			}
			if role != clientUsageName && role != readerRoleName {
				serverCosts[index] += costs[index]
			}
		}
		rows = append(rows, formatRow(role, costs...))
	}
	return formatTable(append(rows, formatRow("all servers", serverCosts...)))
}

// FormatMessages returns a table for each phase, of the messages that each role sent.
func (r *Report) FormatMessages() (text string) {
	for _, phase := range r.Phases {
		rows := [][]string{{"messages: " + phase.Name, "per second", "per save", "mean bytes"}}
		for _, key := range slices.Sorted(maps.Keys(phase.Messages)) {
			if rate := phase.Messages[key]; strings.Contains(key, " sent ") {
				perSave := computeRatio(rate.Count*phase.Seconds, float64(phase.Applied+phase.Conflicts))
				rows = append(rows, formatRow(key, rate.Count, perSave, computeRatio(rate.Bytes, rate.Count)))
			}
		}
		text += formatTable(rows)
	}
	return text
}

// FormatSeconds returns a table with a row for each second. A latency is its p50 and p99 in milliseconds.
func (r *Report) FormatSeconds() string {
	readNames := slices.DeleteFunc(slices.Sorted(maps.Keys(r.Reads)), func(name string) bool { return name == headReadName })
	rows := [][]string{append([]string{"s", "offered", "outcomes", "applied", "starved", "p50/p99 ms"}, readNames...)}
	formatCell := func(latency Latency) string { return formatNumber(latency.P50) + "/" + formatNumber(latency.P99) }
	for _, second := range r.PerSecond {
		row := formatRow(strconv.Itoa(second.StartSeconds),
			float64(second.Offered), float64(second.Applied+second.Conflicts), float64(second.Applied), float64(second.StarvedAgents))
		row = append(row, formatCell(second.Outcome))
		for _, name := range readNames {
			row = append(row, formatCell(second.Reads[name]))
		}
		rows = append(rows, row)
	}
	return formatTable(rows)
}
