package checkpoint

import "github.com/civet-labs/cutlog/internal/platform/codec"

// Outage says whether the leader can read the archive. An unreadable archive may have lost any object. The zero value is none.
type Outage struct {
	// Version counts the changes of the other fields.
	Version uint64
	// IsActive holds until a listing has shown which objects the archive still has.
	IsActive bool
	// IsAccepted means that an operator lets the nodes delete data during this outage.
	IsAccepted bool
}

// Code implements codec.Value.
func (o *Outage) Code(c *codec.Coder) {
	codec.Uint(c, &o.Version)
	c.Bool(&o.IsActive)
	c.Bool(&o.IsAccepted)
}

// HoldsTrimming is the counterpart of Damage.HoldsTrimming.
func (o *Outage) HoldsTrimming() bool { return o.IsActive && !o.IsAccepted }
