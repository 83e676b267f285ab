package node

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/rpc/retry"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

const (
	// peerProbeSpacing is the time between a node's probes of two peers.
	peerProbeSpacing = 200 * time.Millisecond
	// peerProbeInterval, times the control stride, is the minimum time between two probes of one peer.
	peerProbeInterval = time.Second
	peerProbeTimeout  = 2 * time.Second
)

// peerProbes finds broken links, also those that carry no traffic until another node fails. It is safe for concurrent use.
type peerProbes struct {
	// Both are sets of cluster.NodeID.
	running, unreachable sync.Map
}

// probeDependencies probes the dependencies of self in turn, until ctx ends.
func (p *peerProbes) probeDependencies(ctx context.Context, dialer *transport.Dialer, self cluster.Node) {
	var pending []cluster.NodeID
	RunPeriodically(ctx, peerProbeSpacing, func() {
		if len(pending) == 0 {
			pending = dialer.Views.Get().ListDependencies(self)
		}
		for len(pending) > 0 {
			target := pending[0]
			pending = pending[1:]
			if _, isRunning := p.running.LoadOrStore(target, nil); !isRunning {
				go p.probeUntilReached(ctx, dialer, self, target)
				return
			}
		}
	})
}

func (p *peerProbes) probeUntilReached(ctx context.Context, dialer *transport.Dialer, self cluster.Node, target cluster.NodeID) {
	defer p.running.Delete(target)
	for startTime, attemptCount := time.Now(), 1; ; attemptCount++ {
		nextAttemptTime := time.Now().Add(peerProbeInterval * time.Duration(dialer.Views.Get().ComputeControlStride()))
		isDone := probePeer(ctx, dialer, target) || !slices.Contains(dialer.Views.Get().ListDependencies(self), target)
		if isDone {
			p.unreachable.Delete(target)
		} else if attemptCount > 1 && time.Since(startTime) >= cluster.UnreachableTimeout { // a pause of this process fails one attempt
			p.unreachable.Store(target, nil)
		}
		if !retry.Sleep(ctx, time.Until(nextAttemptTime)) || isDone {
			return
		}
	}
}

// probePeer does not use the stream to target, where it would wait behind a backlog of messages.
func probePeer(ctx context.Context, dialer *transport.Dialer, target cluster.NodeID) bool {
	ctx, cancel := context.WithTimeout(ctx, peerProbeTimeout)
	defer cancel()
	response, err := dialer.Do(ctx, target, transport.Request{Method: http.MethodHead, Path: "/healthz"})
	if err == nil {
		response.Body.Close()
	}
	return err == nil || errors.Is(err, apierror.Overloaded)
}

func (p *peerProbes) listUnreachable() (targets []cluster.NodeID) {
	for target := range p.unreachable.Range {
		targets = append(targets, target.(cluster.NodeID))
	}
	slices.Sort(targets)
	return targets
}
