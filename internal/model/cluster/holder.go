package cluster

import (
	"context"
	"sync"
	"sync/atomic"
)

// ViewHolder holds the newest view that a process knows. It is safe for concurrent use.
type ViewHolder struct {
	view    atomic.Pointer[View]
	mutex   sync.Mutex
	changed chan struct{}
	// clusterFile, if not nil, overrides the addresses in later views.
	clusterFile *View
	// offeredHistoryIDs has the last ID that each node offered.
	offeredHistoryIDs map[NodeID]string
}

// NewNodeViewHolder returns a holder whose views keep the addresses of the
// cluster file, so that an operator can change one by editing that file.
func NewNodeViewHolder(clusterFile *View) *ViewHolder {
	holder := NewViewHolder(clusterFile)
	holder.clusterFile = clusterFile
	return holder
}

// NewViewHolder returns a holder with an initial view.
func NewViewHolder(view *View) *ViewHolder {
	holder := &ViewHolder{changed: make(chan struct{}), offeredHistoryIDs: map[NodeID]string{}}
	holder.view.Store(view)
	return holder
}

// Get returns the current view.
func (h *ViewHolder) Get() *View { return h.view.Load() }

// Watch returns the current view, and a channel that closes when it is replaced.
func (h *ViewHolder) Watch() (*View, <-chan struct{}) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.view.Load(), h.changed
}

// Follow calls observe with the current view and after each change, until ctx
// ends. It skips the views that are replaced while observe runs.
func (h *ViewHolder) Follow(ctx context.Context, observe func(*View)) {
	for {
		view, changed := h.Watch()
		observe(view)
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}

// WaitForHistoryID returns the history ID, or "" if ctx ends before a view has one.
func (h *ViewHolder) WaitForHistoryID(ctx context.Context) string {
	return h.WaitForOtherHistoryID(ctx, "")
}

// WaitForOtherHistoryID returns the history ID once it differs from knownID, or knownID if ctx ends first.
func (h *ViewHolder) WaitForOtherHistoryID(ctx context.Context, knownID string) string {
	for {
		view, changed := h.Watch()
		if view.HistoryID != knownID {
			return view.HistoryID
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return knownID
		}
	}
}

// Offer is Update for the view of another node, which may be left from another history.
// A holder takes its history ID only once a majority of that view's voters have offered it, and never takes another.
func (h *ViewHolder) Offer(source NodeID, view *View) {
	if h.recordOffer(source, view) || view.HistoryID != "" && view.HistoryID == h.Get().HistoryID {
		h.Update(view)
	}
}

// recordOffer reports whether a holder without the history ID of view may take view.
func (h *ViewHolder) recordOffer(source NodeID, view *View) bool {
	// A view of a release without history IDs would keep an empty node out of a new bootstrap, so that needs a majority too.
	if current := h.Get(); view.HistoryID == "" && (view.BootstrapVersion != 0 || current.Version != 0) {
		member, _ := view.FindNode(source)
		return member.Role == Sequencer && view.BootstrapVersion >= current.BootstrapVersion
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.offeredHistoryIDs[source] = view.HistoryID
	return view.HasVoterMajority(func(voter NodeID) bool {
		offered, hasOffered := h.offeredHistoryIDs[voter]
		return hasOffered && offered == view.HistoryID
	})
}

// Update installs view if it is a newer version, of the same cluster and history. A holder without
// a history ID takes that of view, so view must come from the process's own disk, a leader or a client's gateway.
func (h *ViewHolder) Update(view *View) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	current := h.view.Load()
	isNewer := view.HistoryID == current.HistoryID && view.Version > current.Version
	addsHistoryID := current.HistoryID == "" && view.HistoryID != "" && view.Version >= current.Version
	if view.ClusterID == current.ClusterID && (isNewer || addsHistoryID) && !current.PredatesBootstrap(view) {
		if h.clusterFile != nil {
			view = overrideAddresses(view, h.clusterFile.Nodes)
		}
		h.storeView(view)
	}
}

// UpdateAddresses takes from view, of any version, the addresses of unreachableNodes. An edit of the cluster file
// moves a node without a new version. Nodes disagree during such an edit, so an address that works is kept.
func (h *ViewHolder) UpdateAddresses(view *View, unreachableNodes []Node) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if current, moved := h.view.Load(), view.ListMovedNodes(unreachableNodes); len(moved) > 0 && view.HistoryID == current.HistoryID {
		h.storeView(overrideAddresses(current, moved))
	}
}

func (h *ViewHolder) storeView(view *View) {
	h.view.Store(view)
	close(h.changed)
	h.changed = make(chan struct{})
}

// overrideAddresses returns a copy of view with the addresses of overrides. A node that has rejoined keeps that of its name.
// A restore frees the IDs and names of removed nodes, so an override of another host is of another node.
func overrideAddresses(view *View, overrides []Node) *View {
	view = view.Clone()
	addresses := map[string]string{}
	for _, override := range overrides {
		if listed, found := view.FindNode(override.ID); found && listed.Name == override.Name && IsSameHost(listed.Host, override.Host) {
			addresses[override.Name] = override.Address
		}
	}
	for index := range view.Nodes {
		if address, found := addresses[view.Nodes[index].Name]; found {
			view.Nodes[index].Address = address
		}
	}
	return view
}
