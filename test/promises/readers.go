package promises

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/civet-labs/cutlog/client"
)

const readInterval = 20 * time.Millisecond

// readOnce makes a random read or receipt query; the driver records it.
func (g *generator) readOnce(driver recordedDriver, kinds ...string) {
	g.sleepUpTo(2 * readInterval)
	if g.isOneIn(3) {
		agent := selectElement(g, g.run.agents...)
		last := g.run.recorder.getKnowledge(agent).durableSequence
		_, _ = driver.getReceipt(agent, selectElement(g, max(last, 1), max(last, 1), last+1, last+2, 1+g.Uint64N(last+1)))
		return
	}
	q := g.generateQuery(kinds...)
	isComplete := driver.name == "http" || driver.name == "go"
	if q.Kind == "history" && isComplete {
		q.Reverse, q.Limit = g.isOneIn(3), selectElement(g, 0, 0, 1, 20)
	} else if (q.Kind == "head" || q.Kind == "file" || isComplete && q.Kind != "diff") && g.isOneIn(2) {
		q.At = nil
	}
	received, err := driver.runQuery(q)
	if err == nil && isComplete && len(received.Changes) > 0 {
		line := selectElement(g, received.Changes...)
		_, _ = driver.runQuery(query{Kind: "put", At: &line.Position, Path: []byte(selectElement(g, line.Files...).getPath())})
	}
}

// followFunction follows the history until it fails or its timeout passes.
type followFunction func(q query, handle func(line historyLine, progress *uint64)) error

func (d httpDriver) followHistory(q query, handle func(historyLine, *uint64)) error {
	parameters := q.buildParameters("to")
	parameters.Set("follow", "true")
	_, err := d.sendRequest(http.MethodGet, "/v1/history", parameters, nil, func(_ http.Header, body io.Reader) error {
		return readLines(body, handle)
	})
	return err
}

func (d goDriver) followHistory(q query, handle func(historyLine, *uint64)) error {
	ctx, cancel := context.WithTimeout(d.ctx, d.timeout)
	defer cancel()
	for event, err := range d.client.FollowHistory(ctx, q.buildFilter()) {
		if err != nil {
			return convertError(err)
		}
		handleEvent(event, handle)
	}
	return nil
}

func handleEvent(event client.HistoryEvent, handle func(historyLine, *uint64)) {
	if event.Change == nil {
		handle(historyLine{}, &event.Position)
	} else {
		handle(convertValue[historyLine](event.Change), nil)
	}
}

// newFollower resumes a follow after the last position that it was given. Each
// stream must equal the filtered history between its start and that position.
func (r *run) newFollower(name string, q query, selectFollow func() followFunction) func() {
	q.Kind, q.From = "history", 1
	return func() {
		followed, last := q, q.From-1
		var received response
		err := selectFollow()(q, func(line historyLine, progress *uint64) {
			if progress == nil {
				received.Changes, progress = append(received.Changes, line), &line.Position
				r.updateVersionHints(line)
			}
			if *progress < last {
				r.recorder.reportViolation("%s: follow went from position %d back to %d", name, last, *progress)
			}
			last = *progress
			r.recorder.runLocked(func() { r.recorder.position = max(r.recorder.position, last) })
		})
		q.From, followed.At = last+1, &last
		refusal := readRecord{endTime: time.Now(), query: query{Kind: "history", From: q.From}, err: err}
		if coded, _ := errors.AsType[*failure](err); getCode(err) == "position_expired" {
			q.From = max(q.From, coded.OldestPosition)
		}
		summary := summarizeResponse(received)
		r.recordDriver(name, nil).recordCheck("follow", nil, last, func(m *model) error {
			if getCode(err) != codeUnknown && (getCode(err) != "position_expired" || r.recorder.removals.checkRefusal(m, refusal) != nil) {
				return fmt.Errorf("follow of %s ended with %s", followed, fmt.Sprint(err))
			}
			return checkResponse(m, followed, 0, nil, summary, nil)
		})
		time.Sleep(readInterval)
	}
}
