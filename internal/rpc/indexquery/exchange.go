package indexquery

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

const (
	// hedgeDelay is several times what an indexer needs for a page.
	hedgeDelay = 80 * time.Millisecond
	// maxAnswerBytes exceeds a page that holds the largest change with all its conflicts.
	maxAnswerBytes = 128 << 20
	// maxStallDoublings lets the stall timeout grow to 5 s, for a slow network.
	maxStallDoublings = 6
)

// NewClient returns a client of all the indexers in the dialer's view.
func NewClient(dialer *transport.Dialer) *Client {
	return newClient(func(ctx context.Context, path string, body []byte) ([]byte, error) {
		return exchangeHedged(ctx, dialer, transport.Request{Method: http.MethodPost, Path: path, Body: body})
	})
}

// NewNodeClient returns a client of one indexer. It neither hedges nor retries.
func NewNodeClient(dialer *transport.Dialer, node cluster.NodeID) *Client {
	return newClient(func(ctx context.Context, path string, body []byte) ([]byte, error) {
		response, err := dialer.Do(ctx, node, transport.Request{Method: http.MethodPost, Path: path, Body: body})
		if err != nil {
			return nil, err
		}
		return readAnswer(response, hedgeDelay<<maxStallDoublings)
	})
}

func listIndexersInRandomOrder(view *cluster.View) []cluster.NodeID {
	nodes := view.ListNodes(cluster.Indexer)
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes
}

// exchangeHedged also covers an indexer that stops in the middle of an answer,
// which the dialer's hedging does not: that ends with the response header.
func exchangeHedged(ctx context.Context, dialer *transport.Dialer, request transport.Request) ([]byte, error) {
	ctx, cancel := dialer.BindContext(ctx)
	defer cancel()
	for attempt := 0; ; attempt++ {
		response, node, err := dialer.DoHedged(ctx, listIndexersInRandomOrder, hedgeDelay, request)
		if err != nil {
			return nil, err
		}
		answer, err := readAnswer(response, hedgeDelay<<min(attempt, maxStallDoublings))
		if err == nil {
			return answer, nil
		}
		dialer.MarkSlow(node)
		select {
		case <-ctx.Done():
			return nil, errors.Join(context.Cause(ctx), err)
		case <-time.After(transport.GetBackoff(attempt)):
		}
	}
}

// readAnswer reads and closes the body. It fails if no byte arrives for stallTimeout.
func readAnswer(response *http.Response, stallTimeout time.Duration) ([]byte, error) {
	defer response.Body.Close()
	if response.ContentLength < 0 || response.ContentLength > maxAnswerBytes {
		return nil, apierror.New(apierror.Unavailable, "an indexer's answer has length %d, expected 0 to %d", response.ContentLength, maxAnswerBytes)
	}
	watchdog := time.AfterFunc(stallTimeout, func() { response.Body.Close() })
	defer watchdog.Stop()
	answer := make([]byte, response.ContentLength)
	_, err := io.ReadFull(transport.ProgressReader{Reader: response.Body, OnRead: func() { watchdog.Reset(stallTimeout) }}, answer)
	return answer, err
}
