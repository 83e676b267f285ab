package gateway

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

// A forwarded save may rightly take long, as it does while ordering is down. So
// its duration never causes a takeover; an owner that fails a liveness check does.
const (
	livenessInterval = 20 * time.Millisecond
	livenessTimeout  = 100 * time.Millisecond
	// A failed check counts for this long, so that a paused gateway's other agents do not wait for one.
	failedLivenessPeriod = 500 * time.Millisecond
	// forwardGrace lets the owner's answer to a timeout, which may be a durable receipt, arrive.
	forwardGrace = 200 * time.Millisecond
)

// forwardSave returns an error with the code of errNotOwner if the gateway has no writer or is not alive.
func (s *saveService) forwardSave(ctx context.Context, gateway cluster.NodeID, call *saveCall) (receipt change.Receipt, err error) {
	peer := s.liveness.getPeer(gateway)
	// One shared check spares a failed owner a connection for each of its agents.
	if !peer.checkLiveness() {
		return receipt, errNotOwner
	}
	s.metrics.forwarded.Inc()
	deadline, _ := ctx.Deadline()
	forwardContext, cancel := context.WithDeadline(context.WithoutCancel(ctx), deadline.Add(forwardGrace))
	defer cancel()
	var watchOwner func()
	watchOwner = func() {
		if forwardContext.Err() != nil || errors.Is(ctx.Err(), context.Canceled) || !peer.checkLiveness() {
			cancel()
		} else {
			time.AfterFunc(livenessInterval, watchOwner)
		}
	}
	defer time.AfterFunc(livenessInterval, watchOwner).Stop()

	err = s.sendSave(forwardContext, gateway, call, time.Until(deadline), &receipt)
	if err == nil {
		peer.setResult(true)
	}
	call.mayBeInFlight = call.mayBeInFlight || err != nil && apierror.From(err).Code == apierror.Unavailable
	// Unavailable is also the error for a removed node, and from one that took its address.
	_, isCoded := errors.AsType[*apierror.Error](err)
	if err == nil || isCoded && (!errors.Is(err, apierror.Unavailable) || peer.checkLiveness()) {
		return receipt, err
	}
	if ctx.Err() != nil {
		return change.Receipt{}, apierror.New(apierror.Unavailable, "the gateway that owns the log did not answer: %v", err)
	}
	return change.Receipt{}, errNotOwner
}

func (s *saveService) sendSave(ctx context.Context, gateway cluster.NodeID, call *saveCall, timeout time.Duration, receipt *change.Receipt) error {
	wait := "durable"
	if call.waitsForOutcome {
		wait = "outcome"
	}
	// The agents "." and ".." would otherwise be path components.
	agent := strings.ReplaceAll(call.agent, ".", "%2E")
	path := fmt.Sprintf("%s/agents/%s/changes/%d?wait=%s&timeout=%dms", forwardPrefix, agent, call.sequence, wait, max(timeout.Milliseconds(), 0))
	response, err := s.dialer.Do(ctx, gateway, transport.Request{Method: http.MethodPut, Path: path, Body: call.body.share()})
	if err != nil {
		return err
	}
	defer response.Body.Close()
	encoded, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	return codec.Decode(encoded, receipt)
}
