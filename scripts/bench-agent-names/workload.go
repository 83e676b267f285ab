package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/civet-labs/cutlog/client"
)

// A measurement has probeAgentCount agents that stay open. Beside them, one old name returns for every returnInterval saves.
const probeAgentCount, returnInterval = 100, 20

type workload struct {
	client        *client.Client
	usedNameCount int
	// versions has the version of each file, or 0.
	versions []uint64
	// returnCounts has the number of times that each name was opened again.
	returnCounts map[int]uint64
}

func newWorkload(connected *client.Client) *workload {
	return &workload{client: connected, versions: make([]uint64, *fileCount), returnCounts: map[int]uint64{}}
}

// formatName returns names in random order, as those of cutlog mcp are.
func formatName(index int) string {
	return fmt.Sprintf("agent-%016x", xxhash.Sum64String(fmt.Sprint(index)))
}

func makeChange(file int, base client.Base) client.Change {
	return client.Change{Files: []client.Operation{client.Put(fmt.Sprint("files/", file), fmt.Appendf(nil, "%x", rand.Uint64()), base)}}
}

// addNames lets new names save until totalCount have, or until deadline.
func (w *workload) addNames(ctx context.Context, totalCount int, deadline time.Time) error {
	var nextName atomic.Int64
	nextName.Store(int64(w.usedNameCount))
	group, ctx := errgroup.WithContext(ctx)
	for file := range w.versions {
		group.Go(func() error {
			for time.Now().Before(deadline) {
				name := int(nextName.Add(1)) - 1
				if name >= totalCount {
					break
				}
				if err := w.saveChanges(ctx, formatName(name), file); err != nil {
					return err
				}
			}
			return nil
		})
	}
	err := group.Wait()
	w.usedNameCount = min(int(nextName.Load()), totalCount)
	return err
}

func (w *workload) saveChanges(ctx context.Context, name string, file int) error {
	agent, err := w.client.OpenAgent(ctx, name)
	if err != nil {
		return err
	}
	var pending *client.Pending
	for base := client.BaseVersion(w.versions[file]); agent.NextSequence() <= uint64(*changeCount); {
		if pending, err = agent.Submit(makeChange(file, base)); errors.Is(err, client.ErrOverloaded) {
			time.Sleep(10 * time.Millisecond)
		} else if err != nil {
			return err
		} else {
			base = client.BaseSequence(pending.Sequence())
		}
	}
	receipt, err := pending.WaitForOutcome(ctx)
	if err == nil && receipt.Status != client.StatusApplied {
		err = fmt.Errorf("the last change of %s has the status %v", name, receipt.Status)
	}
	w.versions[file] = receipt.Position
	return errors.Join(err, agent.Close(ctx))
}

// latencies is safe for concurrent use.
type latencies struct {
	mutex  sync.Mutex
	values []time.Duration
}

func (l *latencies) addSince(startTime time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.values = append(l.values, time.Since(startTime))
}

func (l *latencies) getP99Milliseconds() float64 {
	slices.Sort(l.values)
	return l.values[len(l.values)*99/100].Seconds() * 1000
}

// measureLatency offers an open-loop load of assertions. Those of the returning names conflict, and so name an earlier agent.
func (w *workload) measureLatency(ctx context.Context, result figures) (err error) {
	var agents [probeAgentCount]*client.Agent
	for index := range agents {
		if agents[index], err = w.client.OpenAgent(ctx, fmt.Sprint("probe-", index)); err != nil {
			return err
		}
	}
	var saves, returns latencies
	group, groupContext := errgroup.WithContext(ctx)
	startTime, names := time.Now(), rand.Perm(w.usedNameCount)
	for index := range int(probeDuration.Seconds() * float64(*probeRate)) {
		sendTime := startTime.Add(time.Duration(index) * time.Second / time.Duration(*probeRate))
		time.Sleep(time.Until(sendTime))
		group.Go(func() error {
			defer saves.addSince(sendTime)
			_, err := agents[index%len(agents)].Save(groupContext, client.Change{Files: []client.Operation{client.Assert("absent", client.Base{})}})
			return err
		})
		if index%returnInterval == 0 && len(names) > 0 {
			name, returnCount := names[0], w.returnCounts[names[0]]
			names, w.returnCounts[name] = names[1:], returnCount+1
			group.Go(func() error {
				defer returns.addSince(sendTime)
				return w.reopenAgent(groupContext, formatName(name), returnCount)
			})
		}
	}
	err = group.Wait()
	for _, agent := range agents {
		err = errors.Join(err, agent.Close(ctx))
	}
	result["p99 ms, save to outcome"], result["p99 ms, an old name's open and save"] = saves.getP99Milliseconds(), returns.getP99Milliseconds()
	return err
}

// reopenAgent verifies the epoch and the next sequence of a name that has returned returnCount times before.
func (w *workload) reopenAgent(ctx context.Context, name string, returnCount uint64) error {
	agent, err := w.client.OpenAgent(ctx, name)
	if err != nil {
		return err
	}
	if epoch, next := returnCount+2, uint64(*changeCount)+returnCount+1; agent.Epoch() != epoch || agent.NextSequence() != next {
		return fmt.Errorf("%s has epoch %d and next sequence %d, expected %d and %d", name, agent.Epoch(), agent.NextSequence(), epoch, next)
	}
	receipt, err := agent.Save(ctx, makeChange(rand.IntN(len(w.versions)), client.Base{}))
	if err == nil && (len(receipt.Conflicts) != 1 || receipt.Conflicts[0].Agent == "") {
		err = fmt.Errorf("the change of %s has the conflicts %v, expected one with a winner", name, receipt.Conflicts)
	}
	return errors.Join(err, agent.Close(ctx))
}
