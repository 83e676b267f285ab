package state

import (
	"slices"

	"github.com/civet-labs/cutlog/internal/model/agents"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/checkpoint"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// CommandKind is the first byte of a Raft entry. Values are never reused.
type CommandKind uint8

const (
	CommandNothing CommandKind = iota + 1
	CommandCut
	CommandAcquire
	CommandOpen
	CommandRelease
	CommandClose
	CommandSetView
	CommandPutTag
	CommandDeleteTag
	CommandBeginTerm
	CommandRecordLoss
	CommandRestore
	CommandFreeze
	CommandMarkLost
	CommandBeginAttempt
	CommandCommitCheckpoint
	CommandTrim
	CommandPrepareCheckpoint
	CommandRecordDamage CommandKind = 19
)

// CommandRecordAge advances the AgeClock.
const CommandRecordAge CommandKind = 27

// CommandAcceptDamage sets Damage.IsPermanent, if Damage.Description is still the command's Loss.
const CommandAcceptDamage CommandKind = 43

// hashesFlag is added to the kind of a command whose tails or end have running hashes. Format version 1 has none.
const hashesFlag CommandKind = 0x40

// Command is a Raft entry. Each kind stores only the fields that Code lists for it.
type Command struct {
	Kind CommandKind

	Tails []protocol.SegmentTail

	Agent      string
	Writer     protocol.WriterID
	Gateway    cluster.NodeID
	Epoch      uint64
	Generation uint64
	// Lookup, which may be nil, spares Apply the read of the log of Agent.
	Lookup *LogLookup
	Agents []string
	// Scope is never stored. The leader signs it into the grant of its response.
	Scope protocol.Scope

	// Segment is closed at end. In CommandOpen it is the writer's previous segment, or 0.
	Segment  protocol.SegmentID
	End      uint64
	EndHash  change.RunningHash
	Shard    cluster.ShardID
	Replicas [cluster.ReplicaCount]protocol.Replica

	// RequestID is 0 in a command that the leader issues by itself.
	RequestID uint64
	View      *cluster.View
	TagName   string
	Position  uint64
	Rule      agents.Rule

	TermID uint64
	Loss   string
	// In CommandRestore, segment is the last ID to skip. If DropsUncut is set, the history ends before the first
	// cut that passes a tail of ShortSegments, and the changes without a position are dropped.
	DropsUncut    bool
	ShortSegments []protocol.SegmentTail

	Coverage      *CutCoverage
	Checkpoint    *checkpoint.Checkpoint
	RestorePoints checkpoint.RestorePoints
	Damage        checkpoint.Damage
	Purges        cluster.Purges
	Outage        checkpoint.Outage
	// Cut, which ends at position, is the last that CommandTrim deletes, or 0.
	Cut         uint64
	SegmentKeys []SegmentKey

	// ElapsedMilliseconds have passed for the leader since its last CommandRecordAge, or the start of its term.
	ElapsedMilliseconds uint64
}

// Code implements codec.Value.
func (m *Command) Code(c *codec.Coder) {
	flagged := m.Kind
	if m.hasHashes() {
		flagged |= hashesFlag
	}
	if m.Lookup != nil {
		flagged |= lookupFlag
	}
	if codec.Uint(c, &flagged); c.IsDecoding() {
		m.Kind = flagged &^ (hashesFlag | lookupFlag)
	}
	if flagged&lookupFlag != 0 {
		codec.Optional(c, &m.Lookup)
	}
	if m.codeFields(c); flagged&hashesFlag == 0 {
		return
	}
	for index := range m.Tails {
		m.Tails[index].Hash.Code(c)
	}
	if m.Kind != CommandCut {
		m.EndHash.Code(c)
	}
}

func (m *Command) hasHashes() bool {
	return m.EndHash != 0 || slices.ContainsFunc(m.Tails, func(tail protocol.SegmentTail) bool { return tail.Hash != 0 })
}

func (m *Command) codeFields(c *codec.Coder) {
	switch m.Kind {
	case CommandNothing, CommandBeginAttempt:
	case CommandCut:
		codec.Slice(c, &m.Tails, codeTailWithoutHash)
	case CommandAcquire:
		m.codeWriter(c)
		codec.Uint(c, &m.Gateway)
		codec.Uint(c, &m.Epoch)
		codec.Uint(c, &m.Generation)
	case CommandOpen:
		m.codeWriter(c)
		m.codeEnd(c)
		codec.Uint(c, &m.Shard)
		for index := range m.Replicas {
			m.Replicas[index].Code(c)
		}
	case CommandRelease:
		m.codeWriter(c)
		m.codeEnd(c)
	case CommandClose:
		m.codeEnd(c)
	case CommandEvictLogs:
		codec.Slice(c, &m.Agents, (*codec.Coder).String)
	case CommandFreeze, CommandMarkLost:
		codec.Uint(c, &m.Segment)
	case CommandSetView:
		codec.Uint(c, &m.RequestID)
		m.codeView(c)
	case CommandPutTag, CommandDeleteTag:
		codec.Uint(c, &m.RequestID)
		c.String(&m.TagName)
		codec.Uint(c, &m.Position)
	case CommandAddRule:
		codec.Uint(c, &m.RequestID)
		m.Rule.Code(c)
	case CommandBeginTerm:
		c.Fixed64(&m.TermID)
	case CommandRecordLoss:
		c.String(&m.Loss)
	case CommandRestore:
		m.codeView(c)
		codec.Uint(c, &m.Segment)
		c.Bool(&m.DropsUncut)
		codec.Slice(c, &m.ShortSegments, codeTailWithoutHash)
	case CommandPrepareCheckpoint, CommandCommitCheckpoint:
		if c.IsDecoding() {
			m.Checkpoint = new(checkpoint.Checkpoint)
		}
		if m.Checkpoint.Code(c); m.Kind == CommandPrepareCheckpoint {
			m.RestorePoints.Code(c)
		}
	case CommandBeginPartialAttempt:
		if c.IsDecoding() {
			m.Coverage = new(CutCoverage)
		}
		m.Coverage.Code(c)
	case CommandRecordDamage:
		m.Damage.Code(c)
	case CommandAcceptDamage:
		codec.Uint(c, &m.RequestID)
		c.String(&m.Loss)
	case CommandSetOutage:
		codec.Uint(c, &m.RequestID)
		m.Outage.Code(c)
	case CommandRecordPurges:
		m.Purges.Code(c)
	case CommandTrim:
		codec.Uint(c, &m.Cut)
		codec.Uint(c, &m.Position)
		codec.Values(c, &m.SegmentKeys)
	case CommandRecordAge:
		codec.Uint(c, &m.ElapsedMilliseconds)
		codec.Uint(c, &m.Position)
	default:
		c.Fail("unknown command kind %d; a newer release may have written it", m.Kind)
	}
}

func codeTailWithoutHash(c *codec.Coder, tail *protocol.SegmentTail) {
	codec.Uint(c, &tail.Segment)
	codec.Uint(c, &tail.Tail)
}

func (m *Command) codeView(c *codec.Coder) {
	if c.IsDecoding() {
		m.View = new(cluster.View)
	}
	m.View.Code(c)
}

func (m *Command) codeWriter(c *codec.Coder) {
	c.String(&m.Agent)
	codec.Uint(c, &m.Writer)
}

func (m *Command) getEnd() protocol.Prefix { return protocol.Prefix{Last: m.End, Hash: m.EndHash} }

func (m *Command) codeEnd(c *codec.Coder) {
	codec.Uint(c, &m.Segment)
	codec.Uint(c, &m.End)
}
