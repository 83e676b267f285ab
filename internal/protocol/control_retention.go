package protocol

import (
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/codec"
)

// The leader's calls for the retention. Each is safe to repeat.
var (
	// StartCollection responds with a retention whose Oldest is at least Before.
	StartCollection = defineCall[CollectionRequest, cluster.Retention](16, "StartCollection", getControlProfile)
	// PollCollection takes a generation of the retention as Goal.
	PollCollection = defineCall[ProgressRequest, Progress](17, "PollCollection", getControlProfile)
	GetRetention   = defineCall[Empty, cluster.Retention](18, "GetRetention", getControlProfile)
	// StartRedaction responds with a retention that has the redaction.
	StartRedaction = defineCall[RedactionRequest, cluster.Retention](225, "StartRedaction", getControlProfile)
	SetMaxAge      = defineCall[MaxAgeRequest, cluster.Retention](226, "SetMaxAge", getControlProfile)
)

// RequestIdentity has the ID and the Sequence of a ControlRequest. A dry run needs none.
type RequestIdentity struct{ ID, Sequence uint64 }

// Code implements codec.Value.
func (r *RequestIdentity) Code(c *codec.Coder) {
	codec.Uint(c, &r.ID)
	codec.Uint(c, &r.Sequence)
}

// CollectionRequest expires the positions below Before, except the tagged trees.
type CollectionRequest struct {
	Identity RequestIdentity
	Before   uint64
	// PurgesRestorePoints also replaces the restore points that have expired content.
	PurgesRestorePoints bool
	IsDryRun            bool
}

// Code implements codec.Value.
func (r *CollectionRequest) Code(c *codec.Coder) {
	r.Identity.Code(c)
	codec.Uint(c, &r.Before)
	c.Bool(&r.PurgesRestorePoints)
	c.Bool(&r.IsDryRun)
}

// RedactionRequest has a redaction without a generation. The caller has found that the tree at its Head lacks the versions.
type RedactionRequest struct {
	cluster.Redaction
	// CollectedFrom, unless 0, is the first requested position, which a collection has expired.
	// Restore points may have versions from there on that the caller could not list.
	CollectedFrom uint64
	Identity      RequestIdentity
	IsDryRun      bool
}

// Code implements codec.Value.
func (r *RedactionRequest) Code(c *codec.Coder) {
	r.Redaction.Code(c)
	codec.Uint(c, &r.CollectedFrom)
	r.Identity.Code(c)
	c.Bool(&r.IsDryRun)
}

// MaxAgeRequest sets cluster.Retention.MaxAgeSeconds.
type MaxAgeRequest struct {
	Identity RequestIdentity
	Seconds  uint64
}

// Code implements codec.Value.
func (r *MaxAgeRequest) Code(c *codec.Coder) {
	r.Identity.Code(c)
	codec.Uint(c, &r.Seconds)
}
