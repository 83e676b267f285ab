package saver

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/control"
	"github.com/civet-labs/cutlog/internal/rpc/indexquery"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

// DurablePath is the gateways' route for what their writers know to be durable.
// It takes the parameters agent and sequence, and answers an encoded DurableChange.
const DurablePath = "/internal/durable"

const (
	// Each source of a lookup gets a timeout, so that one that is down does not
	// hide the others. It doubles with each round, for a cluster that is only slow.
	minSourceTimeout  = 200 * time.Millisecond
	maxSourceTimeout  = 3200 * time.Millisecond
	gatewayHedgeDelay = 20 * time.Millisecond
	// publicationWait is the duration of one long poll at an indexer.
	publicationWait = time.Second
)

// DurableChange is the current state of a change that is durable.
type DurableChange struct {
	change.Receipt
	// Digest is the request digest, or zero if the source does not have it.
	Digest change.Hash
	Epoch  uint64
	// segment holds the record. It is 0 if the source is a writer, which has the
	// digest only of a record that it appended and still tracks.
	segment protocol.SegmentID
}

// Code implements codec.Value.
func (d *DurableChange) Code(c *codec.Coder) {
	d.Receipt.Code(c)
	c.Fixed(d.Digest[:])
	codec.Uint(c, &d.Epoch)
}

// NewDurableChange returns the state of a change of which nothing more is known.
func NewDurableChange(agent string, sequence uint64) DurableChange {
	return DurableChange{Receipt: change.Receipt{Agent: agent, Sequence: sequence, Outcome: change.Outcome{Status: change.StatusDurable}}}
}

// lookup is the search for one change.
type lookup struct {
	agent    string
	sequence uint64
	// forRetry requires the digest, and allows NotFound only once the segments of
	// replaced writers are closed.
	forRetry bool

	saver         *Saver
	sourceTimeout time.Duration
}

// GetReceipt returns the current receipt of a change, or NotFound if it is not durable.
func (s *Saver) GetReceipt(ctx context.Context, agent string, sequence uint64) (change.Receipt, error) {
	found, err := s.findChange(ctx, lookup{agent: agent, sequence: sequence})
	return found.Receipt, err
}

// WaitForOutcome is GetReceipt followed by WaitUntilPublished.
func (s *Saver) WaitForOutcome(ctx context.Context, agent string, sequence uint64) (change.Receipt, error) {
	receipt, err := s.GetReceipt(ctx, agent, sequence)
	if err != nil {
		return receipt, err
	}
	return s.WaitUntilPublished(ctx, receipt)
}

// WaitUntilPublished returns the outcome of a durable change. With an error it returns receipt.
func (s *Saver) WaitUntilPublished(ctx context.Context, receipt change.Receipt) (change.Receipt, error) {
	if pending, _ := s.findPending(receipt.Agent, receipt.Sequence); pending != nil && pending.getOutcome().Status != 0 {
		return pending.WaitForOutcome(ctx)
	}
	query := indexquery.ChangeQuery{Agent: receipt.Agent, Sequence: receipt.Sequence, Wait: publicationWait, AllowStale: true}
	for receipt.Status == change.StatusDurable {
		published, err := s.index.FindChange(ctx, query)
		switch {
		case err == nil:
			return published.Receipt, nil
		case ctx.Err() != nil:
			return receipt, newUnpublishedError(ctx, receipt)
		case s.lifetime.Err() != nil:
			return receipt, errClosed
		case !errors.Is(err, apierror.NotFound):
			return receipt, err
		}
	}
	return receipt, nil
}

// findPending returns a change that a local writer tracks, or nil, and whether
// that writer knows the sequence to be durable.
func (s *Saver) findPending(agent string, sequence uint64) (pending *Pending, isDurable bool) {
	if local := s.findNewestAgent(agent); local != nil {
		s.step(func(time.Duration) {
			pending, _ = local.log.FindToken(sequence).(*Pending)
			isDurable = sequence <= local.log.GetDurableSequence()
		})
	}
	return pending, isDurable
}

// FindLocalChange returns a change if a local writer knows that it is durable.
func (s *Saver) FindLocalChange(agent string, sequence uint64) (DurableChange, bool) {
	found := NewDurableChange(agent, sequence)
	pending, isDurable := s.findPending(agent, sequence)
	if pending != nil {
		found.Digest, found.Epoch = pending.digest, pending.agent.epoch
	}
	return found, isDurable
}

func (s *Saver) findChange(ctx context.Context, l lookup) (DurableChange, error) {
	if err := errors.Join(change.ValidateAgentName(l.agent), validateSequence(l.sequence)); err != nil {
		return DurableChange{}, apierror.From(err)
	}
	l.saver = s
	for round := 0; s.lifetime.Err() == nil; round++ {
		l.sourceTimeout = min(minSourceTimeout<<min(round, 8), maxSourceTimeout)
		if deadline, bounded := ctx.Deadline(); bounded {
			l.sourceTimeout = min(l.sourceTimeout, time.Until(deadline)/3)
		}
		found, err := l.querySources(ctx)
		if err == nil || !transport.IsRetryable(err) {
			return found, err
		}
		select {
		case <-time.After(transport.GetBackoff(round)):
		case <-ctx.Done():
			return DurableChange{}, newTimeoutError(ctx, "agent %s: the state of change %d is unknown: %s", l.agent, l.sequence, apierror.From(err).Message)
		}
	}
	return DurableChange{}, errClosed
}

// querySources makes one round. Each source can prove that the change is durable;
// only the sequencers, with the replicas, can prove that it is not.
func (l *lookup) querySources(ctx context.Context) (DurableChange, error) {
	local, isDurable := l.saver.FindLocalChange(l.agent, l.sequence)
	if isDurable && local.Digest != (change.Hash{}) {
		return local, nil
	}
	found, err := l.queryIndexers(ctx, 0)
	if err == nil || !errors.Is(err, apierror.NotFound) && !transport.IsRetryable(err) {
		return found, err
	}
	sourceContext, cancel := context.WithTimeout(ctx, l.sourceTimeout)
	defer cancel()
	info, err := l.saver.control.GetLog(sourceContext, l.agent)
	switch {
	case err == nil:
		return l.searchLog(ctx, info)
	case !transport.IsRetryable(err):
		return DurableChange{}, err
	case isDurable && !l.forRetry:
		return local, nil
	}
	return l.queryGateways(ctx, err)
}

func (l *lookup) queryIndexers(ctx context.Context, wait time.Duration) (DurableChange, error) {
	ctx, cancel := context.WithTimeout(ctx, l.sourceTimeout)
	defer cancel()
	published, err := l.saver.index.FindChange(ctx, indexquery.ChangeQuery{Agent: l.agent, Sequence: l.sequence, Wait: wait, AllowStale: true})
	if err != nil {
		return DurableChange{}, err
	}
	return DurableChange{published.Receipt, published.ComputeRequestDigest(), published.Epoch, published.Segment}, nil
}

func (l *lookup) searchLog(ctx context.Context, info *control.LogInfo) (DurableChange, error) {
	if l.sequence <= info.Cut {
		found, err := l.queryIndexers(ctx, l.sourceTimeout/2)
		if err == nil {
			return found, nil
		}
		// The first round is too short to conclude that the outcome is out of reach.
		if l.forRetry || l.sourceTimeout == minSourceTimeout {
			return found, fmt.Errorf("it is published, but no indexer has it: %s", apierror.From(err).Message)
		}
		return NewDurableChange(l.agent, l.sequence), nil
	}
	index := slices.IndexFunc(info.Segments, func(state protocol.SegmentState) bool {
		return state.First <= l.sequence && (!state.Closed || l.sequence <= state.End)
	})
	switch {
	case index >= 0 && info.Segments[index].Closed:
		return l.readClosedSegment(ctx, &info.Segments[index].Segment)
	case index >= 0 && l.forRetry && info.Recovering:
		return DurableChange{}, errors.New("the segment of the previous writer is not recovered yet")
	case index < 0 || l.proveUnflushed(ctx, &info.Segments[index].Segment):
		return DurableChange{}, apierror.New(apierror.NotFound, "agent %s has no durable change %d", l.agent, l.sequence)
	}
	// Replicas hold the record, but a roll can still drop it: only its writer knows.
	found, err := l.queryIndexers(ctx, l.sourceTimeout/2)
	if err == nil {
		return found, nil
	}
	return l.queryGateways(ctx, errors.New("it is neither published nor known to be absent"))
}

func (l *lookup) readClosedSegment(ctx context.Context, segment *protocol.Segment) (DurableChange, error) {
	found := NewDurableChange(l.agent, l.sequence)
	if !l.forRetry {
		return found, nil
	}
	ctx, cancel := context.WithTimeout(ctx, l.sourceTimeout)
	defer cancel()
	encoded, err := l.saver.logs.ReadHeader(ctx, segment.Shard, segment.ID, l.sequence)
	var header change.Header
	if err == nil {
		err = codec.Decode(encoded, &header)
	}
	if err != nil {
		return found, fmt.Errorf("it is durable, but its header is unreadable: %s", apierror.From(err).Message)
	}
	found.Digest, found.Epoch, found.segment = header.ComputeRequestDigest(), header.Epoch, segment.ID
	return found, nil
}

// proveUnflushed reports whether too few replicas have flushed the record for it
// to be acknowledged. Only a replica in the segment's boot has forgotten nothing.
func (l *lookup) proveUnflushed(ctx context.Context, segment *protocol.Segment) bool {
	ctx, cancel := context.WithTimeout(ctx, l.sourceTimeout)
	defer cancel()
	proofs := make(chan bool, cluster.ReplicaCount)
	for _, replica := range segment.Replicas {
		go func() {
			boot, tail, err := l.saver.logs.ReadTail(ctx, replica.Node, segment.ID)
			proofs <- err == nil && boot == replica.Boot && tail < l.sequence
		}()
	}
	var proofCount, failureCount int
	for proofCount < cluster.Quorum && failureCount < cluster.Quorum {
		if <-proofs {
			proofCount++
		} else {
			failureCount++
		}
	}
	return proofCount == cluster.Quorum
}

// queryGateways returns cause unless a gateway knows the change to be durable.
func (l *lookup) queryGateways(ctx context.Context, cause error) (found DurableChange, _ error) {
	ctx, cancel := context.WithTimeout(ctx, l.sourceTimeout)
	defer cancel()
	dialer := l.saver.config.Dialer
	path := fmt.Sprintf("%s?agent=%s&sequence=%d", DurablePath, url.QueryEscape(l.agent), l.sequence)
	response, err := dialer.DoOnRole(ctx, cluster.Gateway, gatewayHedgeDelay, transport.Request{Method: http.MethodGet, Path: path})
	if err != nil {
		return found, cause
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil || codec.Decode(body, &found) != nil || l.forRetry && found.Digest == (change.Hash{}) {
		return DurableChange{}, cause
	}
	return found, nil
}
