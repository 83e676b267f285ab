package change

import "github.com/civet-labs/cutlog/internal/platform/codec"

// Status is the state of a change. Every status but StatusDurable is final.
type Status uint8

// The statuses. Their values are part of the history hash.
const (
	StatusDurable Status = iota + 1
	StatusApplied
	StatusConflict
	StatusInvalid
)

// Reason says why a change lost.
type Reason uint8

// The conflict reasons.
const (
	VersionMismatch Reason = iota + 1
	PathCollision
	PreviousNotApplied
	ModeMismatch
)

var (
	statusNames = []string{StatusDurable: "durable", StatusApplied: "applied", StatusConflict: "conflict", StatusInvalid: "invalid"}
	reasonNames = []string{
		VersionMismatch: "version_mismatch", PathCollision: "path_collision",
		PreviousNotApplied: "previous_not_applied", ModeMismatch: "mode_mismatch",
	}
)

func (s Status) String() string { return formatEnum(statusNames, s) }

// MarshalText implements encoding.TextMarshaler.
func (s Status) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Status) UnmarshalText(text []byte) error { return parseEnum(statusNames, "status", text, s) }

func (r Reason) String() string { return formatEnum(reasonNames, r) }

// MarshalText implements encoding.TextMarshaler.
func (r Reason) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *Reason) UnmarshalText(text []byte) error { return parseEnum(reasonNames, "reason", text, r) }

// Conflict is one cause of a lost change. A change has at most one for each
// operation, in operation order. PreviousNotApplied stands alone, with no path.
type Conflict struct {
	// Path is the path of the losing operation.
	Path   string
	Reason Reason
	// Position and Agent name the winner. For VersionMismatch and ModeMismatch it is the last
	// applied change that put or deleted Path. For PathCollision it is the change
	// that put a colliding file. For PreviousNotApplied it is the agent's previous
	// change. They are zero when there is no such change.
	Position uint64
	Agent    string
}

// Code implements codec.Value.
func (f *Conflict) Code(c *codec.Coder) {
	c.String(&f.Path)
	codec.Uint(c, &f.Reason)
	c.Position(&f.Position)
	c.String(&f.Agent)
}

// Outcome is the result of publishing a change. Position is 0 for StatusDurable.
type Outcome struct {
	Status    Status
	Position  uint64
	Conflicts []Conflict
}

// Code implements codec.Value.
func (o *Outcome) Code(c *codec.Coder) {
	codec.Uint(c, &o.Status)
	c.Position(&o.Position)
	codec.Values(c, &o.Conflicts)
}

// Receipt identifies a change and gives its state.
type Receipt struct {
	Agent    string
	Sequence uint64
	Outcome
}

// Code implements codec.Value.
func (r *Receipt) Code(c *codec.Coder) {
	c.String(&r.Agent)
	codec.Uint(c, &r.Sequence)
	r.Outcome.Code(c)
}

// Published is a change in the history. An invalid change has an empty Header.
type Published struct {
	Receipt
	Header
	// HistoryHash and TreeDigest are the values after this change.
	HistoryHash Hash
	TreeDigest  Hash
	// Shard, Segment and RecordHash locate the change's record.
	Shard      uint32
	Segment    uint64
	RecordHash RunningHash
}

// Code implements codec.Value.
func (p *Published) Code(c *codec.Coder) {
	p.Receipt.Code(c)
	p.Header.Code(c)
	c.Fixed(p.HistoryHash[:])
	c.Fixed(p.TreeDigest[:])
	codec.Uint(c, &p.Shard)
	codec.Uint(c, &p.Segment)
	p.RecordHash.Code(c)
}
