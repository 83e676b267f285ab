package control

import (
	"context"
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/model/round"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

// partitionTailCount bounds the mean tail count of a request. It is far below what protocol.MaxRequestBytes holds.
const partitionTailCount = 4096

// WaitForCuts waits until every save that was acknowledged before the call has a position. observe is as for Backup.
func (c *Client) WaitForCuts(ctx context.Context, observe func(waitsFor string)) error {
	var queries sync.WaitGroup
	defer queries.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	servers := c.dialer.Views.Get().ListNodes(cluster.LogServer)
	reports := make(chan protocol.UncutTails, len(servers))
	for _, server := range servers {
		queries.Go(func() {
			target := transport.Target{ListNodes: func(*cluster.View) []cluster.NodeID { return []cluster.NodeID{server} }}
			// After an error, the leader assumes that the server has any tail.
			if report, _, err := transport.Call(ctx, c.dialer, target, protocol.ListUncutTails, &protocol.Empty{}); err == nil {
				reports <- *report
			}
		})
	}
	var received []protocol.UncutTails
	poll := func(goal uint64) (progress *protocol.Progress, err error) {
		for _, request := range partitionReports(received) {
			request.Goal = goal
			if progress, err = callLeader(ctx, c, protocol.PollCuts, request); err != nil || progress.WaitsFor != "" {
				break
			}
		}
		return progress, err
	}
	// The last report ends the delay early, so that a healthy cluster needs no full interval.
	waitForReports := func() {
		for interval := time.After(round.RenewInterval); ; {
			select {
			case report := <-reports:
				if received = append(received, report); len(received) < len(servers) {
					continue
				}
			case <-interval:
			case <-ctx.Done():
			}
			return
		}
	}
	_, err := repeatPoll(ctx, 0, poll, waitForReports, observe)
	return err
}

// partitionReports returns requests that together include every segment.
func partitionReports(reports []protocol.UncutTails) (requests []*protocol.CutProgressRequest) {
	tailCount := 0
	for _, report := range reports {
		tailCount += len(report.Tails)
	}
	partitionCount := protocol.SegmentID(1) << bits.Len(uint(tailCount/partitionTailCount))
	for partition := range partitionCount {
		request := &protocol.CutProgressRequest{PartitionMask: partitionCount - 1, Partition: partition}
		isExcluded := func(tail protocol.SegmentTail) bool { return !request.IncludesSegment(tail.Segment) }
		for _, report := range reports {
			report.Tails = slices.DeleteFunc(slices.Clone(report.Tails), isExcluded)
			request.Reports = append(request.Reports, report)
		}
		requests = append(requests, request)
	}
	return requests
}
