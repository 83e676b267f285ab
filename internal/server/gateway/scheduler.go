package gateway

import (
	"context"
	"math"
	"runtime"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/platform/load"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/admission"
)

const (
	// saveClass is the first class. Tags and status share it.
	saveClass  = protocol.ControlClass
	pointClass = protocol.PointClass
	bulkClass  = protocol.BulkClass
	// minQueueTimeout applies to a request whose short timeout only means not to wait for a position or an outcome.
	minQueueTimeout = time.Second
)

// scheduler orders the computation of HTTP requests by class, and in turns between the flows of a class.
type scheduler struct {
	controller *admission.Controller
	client     admission.Client
}

func newScheduler() *scheduler {
	// The listener bounds the number of requests.
	var limits [protocol.ClassCount]admission.Limits
	for class, queue := range [...]*load.Queue{saveClass: load.HTTPSaves, pointClass: load.HTTPReads, bulkClass: load.HTTPBulk} {
		limits[class] = admission.Limits{PermitCount: runtime.GOMAXPROCS(0), RequestBytes: math.MaxInt, Queue: queue}
	}
	return &scheduler{controller: admission.NewController(limits)}
}

// runWithPermit calls compute, which must not block, in its turn. A flow is an agent or a connection.
// A request that has spent half of its timeout in the queue would finish too late, and is dropped.
func (s *scheduler) runWithPermit(
	ctx context.Context, class protocol.Class, flow string, timeout time.Duration, compute func() error,
) error {
	task := &admission.Task{Client: &s.client, Flow: xxhash.Sum64String(flow), Profile: protocol.Profile{Class: class}, RequestBytes: 1}
	timeout = max(timeout/2, minQueueTimeout)
	if !s.controller.Acquire(ctx, task, timeout) {
		return apierror.New(apierror.Unavailable, "this gateway is overloaded, and did not start the request within %s", timeout)
	}
	defer s.controller.Finish(task, 0)
	return compute()
}

// waitForTurn precedes work that blocks, and so cannot hold a permit. A turn yields to
// the runnable goroutines, so turns become rare while the admitted work fills the processors.
func (s *scheduler) waitForTurn(ctx context.Context, class protocol.Class, flow string, timeout time.Duration) error {
	return s.runWithPermit(ctx, class, flow, timeout, ctx.Err)
}

// waitForBulkTurn precedes each chunk of a long response.
func (c *call) waitForBulkTurn() error {
	return c.scheduler.waitForTurn(c.request.Context(), bulkClass, c.request.RemoteAddr, maxTimeout)
}

// isBacklogged ignores long responses, which open no further connections and may use all spare capacity.
func (s *scheduler) isBacklogged() bool {
	return s.controller.GetStatistics(saveClass).QueuedCount+s.controller.GetStatistics(pointClass).QueuedCount > 0
}

func (s *scheduler) countQueuedRequests() (count int64) {
	for class := range protocol.ClassCount {
		count += int64(s.controller.GetStatistics(class).QueuedCount)
	}
	return count
}
