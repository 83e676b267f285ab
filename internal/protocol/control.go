package protocol

import (
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/codec"
)

// The calls for views, status, tags and administration. Every node serves GetView, a gateway serves
// CreateToken, and every sequencer serves GetStatus and OverrideGate. The others need the leader.
var (
	GetView          = defineCall[ViewRequest, NewerView](1, "GetView", getControlProfile)
	GetCommittedView = defineCall[ViewRequest, NewerView](2, "GetCommittedView", getControlProfile)
	GetStatus        = defineCall[StatusRequest, cluster.Status](3, "GetStatus", getControlProfile)
	OverrideGate     = defineCall[Empty, Empty](4, "OverrideGate", getControlProfile)
	FinishRestore    = defineCall[ControlRequest, Empty](71, "FinishRestore", getControlProfile)
	AcceptRebuild    = defineCall[ControlRequest, cluster.View](79, "AcceptRebuild", getControlProfile)
	GetTag           = defineCall[ControlRequest, Tag](5, "GetTag", getControlProfile)
	ListTags         = defineCall[Empty, Tags](6, "ListTags", func(*Empty) Profile { return Profile{Class: BulkClass} })
	PutTag           = defineCall[ControlRequest, Empty](7, "PutTag", getControlProfile)
	PutImportTag     = defineCall[ControlRequest, Empty](8, "PutImportTag", getControlProfile)
	DeleteTag        = defineCall[ControlRequest, Empty](9, "DeleteTag", getControlProfile)
	AddNodes         = defineCall[ControlRequest, cluster.View](10, "AddNodes", getControlProfile)
	RemoveNode       = defineCall[ControlRequest, cluster.View](11, "RemoveNode", getControlProfile)
	RevokeToken      = defineCall[ControlRequest, cluster.View](12, "RevokeToken", getControlProfile)
	MarkNodesStopped = defineCall[ControlRequest, cluster.View](75, "MarkNodesStopped", getControlProfile)
	RejoinNode       = defineCall[ControlRequest, cluster.View](150, "RejoinNode", getControlProfile)
	CreateToken      = defineCall[TokenRequest, IssuedToken](13, "CreateToken", getControlProfile)
)

// ArchiveLossName replaces the shard's number in AcceptDataLoss, to give up what the archive has lost.
const ArchiveLossName = "archive"

// ViewRequest names the view that the caller has.
type ViewRequest struct {
	HistoryID string
	Version   uint64
	// UnreachableNodes has the IDs and addresses of the members that the caller cannot connect to.
	UnreachableNodes []cluster.Node
}

// NewViewRequest returns the request for a view that is newer than known.
func NewViewRequest(known *cluster.View) *ViewRequest {
	return &ViewRequest{HistoryID: known.HistoryID, Version: known.Version}
}

// Code implements codec.Value.
func (r *ViewRequest) Code(c *codec.Coder) {
	c.String(&r.HistoryID)
	codec.Uint(c, &r.Version)
	codec.Values(c, &r.UnreachableNodes)
}

// BuildResponse returns the response of a node that has view.
func (r *ViewRequest) BuildResponse(view *cluster.View) *NewerView {
	if view.Version <= r.Version && len(view.ListMovedNodes(r.UnreachableNodes)) == 0 {
		return &NewerView{}
	}
	return &NewerView{View: view}
}

// NewerView responds to ViewRequest.
type NewerView struct {
	// View is nil unless it is newer than the caller's, or has another address for one of its UnreachableNodes.
	View *cluster.View
	// IsIsolated means that the sequencers do not respond to the node, so there may be a view that it lacks.
	IsIsolated bool
	// Head is the last published position. Only GetCommittedView sets it.
	Head uint64
}

// Code implements codec.Value.
func (v *NewerView) Code(c *codec.Coder) {
	codec.Optional(c, &v.View)
	c.Bool(&v.IsIsolated)
	codec.Uint(c, &v.Head)
}

// StatusRequest asks for the cluster's status.
type StatusRequest struct {
	// IsForwarded means that another sequencer asks, so the request must not be forwarded again.
	IsForwarded bool
}

// Code implements codec.Value.
func (r *StatusRequest) Code(c *codec.Coder) {
	c.Bool(&r.IsForwarded)
}

// ControlRequest names a tag, a node or a token. Each call reads only the fields that it needs.
type ControlRequest struct {
	// ID is random, and equal in all retries, so that a request takes effect once.
	ID uint64
	// Sequence is a count of executed requests from before the first attempt. The leader keeps only the newest results, so it
	// refuses a request whose result it may have dropped, with apierror.SequenceGap and the current count.
	Sequence uint64
	// Name is a tag name, a node name or a token ID.
	Name     string
	Position uint64
	// Force removes a log server that is down even if acknowledged saves may be lost with it.
	Force bool
	// RefusesLoss limits Force to a log server whose records the running ones are known to hold.
	RefusesLoss bool
	// Nodes are the nodes to add, with ID 0.
	Nodes []cluster.Node
	// ShardMembers names three log servers, spares or entries of Nodes, that form a new shard.
	ShardMembers []string
	// Witness is what the node of a RejoinNode has seen committed.
	Witness WitnessReport
}

// Code implements codec.Value.
func (r *ControlRequest) Code(c *codec.Coder) {
	codec.Uint(c, &r.ID)
	codec.Uint(c, &r.Sequence)
	c.String(&r.Name)
	codec.Uint(c, &r.Position)
	c.Bool(&r.Force)
	c.Bool(&r.RefusesLoss)
	codec.Values(c, &r.Nodes)
	codec.Slice(c, &r.ShardMembers, (*codec.Coder).String)
	r.Witness.Code(c)
}

// Tag is a name for a published position.
type Tag struct {
	Name     string `json:"name"`
	Position uint64 `json:"position"`
}

// Code implements codec.Value.
func (t *Tag) Code(c *codec.Coder) {
	c.String(&t.Name)
	c.Position(&t.Position)
}

// Tags lists all tags, sorted by name.
type Tags struct {
	Tags []Tag
}

// Code implements codec.Value.
func (t *Tags) Code(c *codec.Coder) {
	codec.Values(c, &t.Tags)
}

// TokenRequest is the wire form of auth.TokenRequest.
type TokenRequest struct {
	Role, Agent     string
	LifetimeSeconds uint64
	WritePrefixes   []string
}

// Code implements codec.Value.
func (r *TokenRequest) Code(c *codec.Coder) {
	c.String(&r.Role)
	c.String(&r.Agent)
	codec.Uint(c, &r.LifetimeSeconds)
	codec.Slice(c, &r.WritePrefixes, (*codec.Coder).String)
}

// IssuedToken is the wire form of auth.Token.
type IssuedToken struct {
	ID, Token string
}

// Code implements codec.Value.
func (t *IssuedToken) Code(c *codec.Coder) {
	c.String(&t.ID)
	c.String(&t.Token)
}
