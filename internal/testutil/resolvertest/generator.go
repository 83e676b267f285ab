package resolvertest

import (
	"fmt"
	"math/rand/v2"
	"strings"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/server/resolver/ordering"
)

// AgentCount is the number of agents in a generated history.
const AgentCount = 4

// components sort on both sides of the separator, are not all UTF-8, and make paths longer than one hash chunk.
var components = []string{"a", "a.b", "ab", "\xff", strings.Repeat("long", 50)}

// FormatAgent returns the name of a log's agent.
func FormatAgent(log uint32) string { return fmt.Sprint("agent-", log) }

// GeneratePath returns one of about 150 paths, many of which collide.
func GeneratePath(random *rand.Rand) string {
	chosen := make([]string, []int{1, 2, 2, 3, 3, 3, 3, 3}[random.IntN(8)])
	for index := range chosen {
		chosen[index] = components[random.IntN(len(components))]
	}
	return strings.Join(chosen, "/")
}

// GenerateChange applies a random change to the model, and returns it. Most bases are right.
func (m *Model) GenerateChange(random *rand.Rand) ordering.Change {
	log := 1 + random.Uint32N(1+random.Uint32N(AgentCount))
	agent := FormatAgent(log)
	header := change.Header{
		UnixMilliseconds: random.Uint64(),
		Epoch:            1,
		RequiresPrevious: random.IntN(8) == 0,
		Message:          strings.Repeat("m", random.IntN(300)),
	}
	for range 1 + random.IntN(1+random.IntN(5)) {
		header.Operations = append(header.Operations, m.generateOperation(random, agent))
	}
	data := codec.Append(nil, &header)
	if random.IntN(50) == 0 {
		data = data[:random.IntN(len(data))]
	}
	published := m.Apply(agent, log%2+1, uint64(log), data)
	generated := ordering.Change{
		Position:  published.Position,
		CutNumber: published.Position,
		Log:       log,
		Segment:   published.Segment,
		Shard:     published.Shard,
		Sequence:  published.Sequence,
		Header:    data,
	}
	if published.Sequence == 1 {
		generated.Agent = agent
	}
	return generated
}

func (m *Model) generateOperation(random *rand.Rand, agent string) change.Operation {
	kinds := []change.Kind{change.Put, change.Put, change.Put, change.Delete, change.Delete, change.Assert}
	operation := change.Operation{Kind: kinds[random.IntN(len(kinds))], Path: GeneratePath(random)}
	tree := m.Trees[len(m.Trees)-1]
	if random.IntN(8) == 0 {
		tree = m.Trees[random.IntN(len(m.Trees))]
	}
	operation.BaseVersion = tree[operation.Path].Version
	// Sometimes the base is the sequence of another agent's change, which must not match.
	if base := operation.BaseVersion; base != 0 && (m.History[base-1].Agent == agent && random.IntN(2) == 0 || random.IntN(20) == 0) {
		operation.BaseVersion, operation.BaseSequence = 0, m.History[base-1].Sequence
	}
	if operation.Kind == change.Put {
		operation.Mode = change.Mode(random.IntN(2) * random.IntN(int(change.ModeSubmodule)+1))
		operation.Size, operation.SHA256 = random.Uint64N(100), change.Hash{byte(random.IntN(4))}
		operation.StoredSize = uint32(operation.Size / 2)
		if operation.Mode == change.ModeKeep {
			operation.RefusedModes = change.ModeSet(operation.Size%4) << change.ModeSymlink
		}
	}
	return operation
}
