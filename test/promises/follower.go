package promises

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// historyFollower keeps the whole history for the model, because the cluster removes the old part.
type historyFollower struct {
	mutex sync.Mutex
	lines []historyLine
	err   error
	stop  context.CancelFunc
}

// startFollower continues after the given lines, on each gateway in turn, until it is stopped.
func (r *run) startFollower(lines []historyLine) {
	ctx, cancel := context.WithCancel(r.t.Context())
	f, gateways := &historyFollower{lines: slices.Clone(lines), stop: cancel}, slices.Clone(r.gateways)
	r.follower = f
	go func() {
		for index := 0; ctx.Err() == nil; index++ {
			gateway := gateways[index%len(gateways)]
			gateway.ctx, gateway.serverTimeout, gateway.clientTimeout = ctx, 5*time.Second, 10*time.Second
			err := gateway.followHistory(query{Kind: "history", From: uint64(len(f.lines)) + 1}, func(line historyLine, progress *uint64) {
				f.mutex.Lock()
				defer f.mutex.Unlock()
				if progress == nil {
					f.lines = append(f.lines, line)
				}
			})
			if getCode(err) != codeUnknown {
				f.mutex.Lock()
				f.err = fmt.Errorf("the follow after position %d ended with %s", len(f.lines), fmt.Sprint(err))
				f.mutex.Unlock()
				return
			}
			time.Sleep(readInterval)
		}
	}()
}

func (f *historyFollower) getLines() ([]historyLine, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.lines, f.err
}

// waitForFollower returns the history through the current head, at least.
func (r *run) waitForFollower() (lines []historyLine) {
	head := retryUnknown(r, func() (response, error) { return r.gateways[0].runQuery(query{Kind: "head"}) }).Head.Position
	testcluster.WaitUntil(r.t, func() (err error) {
		lines, err = r.follower.getLines()
		if require.NoError(r.t, err); uint64(len(lines)) < head {
			return fmt.Errorf("the follower is at position %d, expected %d", len(lines), head)
		}
		return nil
	})
	return lines
}

// repeatCommand repeats an admin's command until it succeeds, and fails the test after the timeout. Any goroutine may call it.
func (r *run) repeatCommand(arguments ...string) (output []byte, isSuccessful bool) {
	return r.repeatCommandUnless(func(string) bool { return false }, arguments...)
}

// repeatCommandUnless also ends, without failing the test, at an error whose code isExpected accepts.
func (r *run) repeatCommandUnless(isExpected func(code string) bool, arguments ...string) (output []byte, isSuccessful bool) {
	cli := r.newCLIDriver(20 * time.Second)
	cli.ctx = r.t.Context()
	for deadline := time.Now().Add(testcluster.Timeout); cli.ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		output, _, err := cli.runCommand(nil, arguments...)
		r.recorder.runLocked(func() { r.recorder.countResponse("admin "+arguments[0], err) })
		if err == nil {
			return output, true
		} else if code := getCode(err); isExpected(code) {
			break
		} else if code != codeUnknown || time.Now().After(deadline) {
			r.t.Errorf("%s cutlog %q: %v", time.Now().Format("15:04:05.000"), arguments, err)
			break
		}
	}
	return nil, false
}

func (r *run) readCommandPosition(arguments ...string) uint64 {
	var results []head
	if output, isSuccessful := r.repeatCommand(arguments...); !isSuccessful || decodeLines(output, &results) != nil || len(results) != 1 {
		r.t.Errorf("cutlog %q printed %q, expected a position", arguments, output)
		return 0
	}
	return results[0].Position
}
