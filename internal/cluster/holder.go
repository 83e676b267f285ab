package cluster

import (
	"sync"
	"sync/atomic"
)

// ViewHolder holds the newest view that a process knows. It is safe for concurrent use.
type ViewHolder struct {
	view    atomic.Pointer[View]
	mutex   sync.Mutex
	changed chan struct{}
}

// NewViewHolder returns a holder with an initial view.
func NewViewHolder(view *View) *ViewHolder {
	holder := &ViewHolder{changed: make(chan struct{})}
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

// Update installs view if it is a newer version of the same cluster's view.
func (h *ViewHolder) Update(view *View) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if current := h.view.Load(); view.ClusterID == current.ClusterID && view.Version > current.Version {
		h.view.Store(view)
		close(h.changed)
		h.changed = make(chan struct{})
	}
}
