package gateway

import (
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
)

const (
	// A small body costs about as much as its connection does, and needs no budget.
	smallBodyBytes  = 64 << 10
	mediumBodyBytes = 1 << 20
	// maxSaveBodyBytes holds the largest change in base64, with its paths and field names.
	maxSaveBodyBytes = 400 << 20
	// The budgets count bodies; the decoded and the encoded content each add at most as much again.
	mediumBodyBudgetBytes = 128 << 20
	largeBodyBudgetBytes  = 512 << 20

	// A client must send its body within this time, or it could hold the budget for ever.
	bodyBaseTimeout    = 20 * time.Second
	bodyTimeoutPerByte = time.Microsecond

	bodyLimitName = "request body length in bytes"
)

// bodyClass is a range of body sizes with its own budget, so that a queue of
// large bodies does not delay smaller ones.
type bodyClass struct {
	maxBytes int64
	budget   *semaphore.Weighted
}

// bodyReader reads request bodies in bounded memory.
type bodyReader struct {
	classes []bodyClass
}

func newBodyReader() bodyReader {
	return bodyReader{[]bodyClass{
		{smallBodyBytes, nil},
		{mediumBodyBytes, semaphore.NewWeighted(mediumBodyBudgetBytes)},
		{maxSaveBodyBytes, semaphore.NewWeighted(largeBodyBudgetBytes)},
	}}
}

var smallBodyPool = sync.Pool{New: func() any { return new([]byte) }}

// requestBody is a body in memory, with its share of a budget.
type requestBody struct {
	data          []byte
	pooled        *[]byte
	budget        *semaphore.Weighted
	reservedBytes int64
}

// getSpareCapacity returns memory for decoded content, which is valid until release.
func (b *requestBody) getSpareCapacity() []byte { return b.data[len(b.data):] }

// release may be called more than once.
func (b *requestBody) release() {
	if b.pooled != nil && cap(b.data) <= 2*smallBodyBytes {
		*b.pooled = b.data[:0]
		smallBodyPool.Put(b.pooled)
	}
	b.releaseBudget()
	*b = requestBody{}
}

func (b *requestBody) releaseBudget() {
	if b.budget != nil {
		b.budget.Release(b.reservedBytes)
	}
}

func (b *requestBody) reserve(ctx context.Context, budget *semaphore.Weighted, byteCount int64, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if budget.Acquire(ctx, byteCount) != nil {
		// Not Overloaded: the body may be a retry of a change that exists.
		return apierror.New(apierror.Unavailable, "other large requests left no memory for %d bytes within %s", byteCount, timeout)
	}
	b.releaseBudget()
	b.budget, b.reservedBytes = budget, byteCount
	return nil
}

// readUpTo reads until the end of source, or until the data exceeds limit.
func (b *requestBody) readUpTo(source io.Reader, limit int64) error {
	for int64(len(b.data)) <= limit {
		if len(b.data) == cap(b.data) {
			b.data = slices.Grow(b.data, min(max(len(b.data), 4<<10), int(limit)+1-len(b.data)))
		}
		byteCount, err := source.Read(b.data[len(b.data):cap(b.data)])
		b.data = b.data[:len(b.data)+byteCount]
		if err != nil {
			return err
		}
	}
	return nil
}

// readBody waits up to timeout for memory. The caller releases the body.
func (r bodyReader) readBody(writer http.ResponseWriter, request *http.Request, timeout time.Duration) (*requestBody, error) {
	if err := change.CheckLimit(bodyLimitName, request.ContentLength, maxSaveBodyBytes); err != nil {
		return nil, err
	}
	body := &requestBody{pooled: smallBodyPool.Get().(*[]byte)}
	body.data = *body.pooled
	if err := r.fillBody(body, http.NewResponseController(writer), request, timeout); err != nil {
		body.release()
		return nil, err
	}
	return body, nil
}

// fillBody takes a body of unknown length through the classes in turn.
func (r bodyReader) fillBody(body *requestBody, controller *http.ResponseController, request *http.Request, timeout time.Duration) error {
	for _, class := range r.classes {
		limit := class.maxBytes
		if request.ContentLength > limit {
			continue
		} else if request.ContentLength >= 0 {
			limit = request.ContentLength
		}
		if class.budget != nil {
			if err := body.reserve(request.Context(), class.budget, limit, timeout); err != nil {
				return err
			}
		}
		capacity := int(request.ContentLength + 1)
		if class.budget == nil {
			capacity *= 2 // the second half is for getSpareCapacity
		}
		body.data = slices.Grow(body.data, capacity)
		// These calls fail only on a closed connection, which the read reports.
		_ = controller.SetReadDeadline(time.Now().Add(bodyBaseTimeout + time.Duration(limit)*bodyTimeoutPerByte))
		err := body.readUpTo(request.Body, limit)
		if errors.Is(err, io.EOF) {
			_ = controller.SetReadDeadline(time.Time{})
			return change.CheckLimit(bodyLimitName, len(body.data), maxSaveBodyBytes)
		} else if errors.Is(err, os.ErrDeadlineExceeded) {
			// A pause of a gateway causes this too, and the body may be a retry of a change that exists.
			return apierror.New(apierror.Unavailable, "the request body timed out after %d bytes", len(body.data))
		} else if err != nil {
			return apierror.New(apierror.InvalidArgument, "the request body ended after %d bytes: %v", len(body.data), err)
		}
	}
	return change.CheckLimit(bodyLimitName, len(body.data), maxSaveBodyBytes)
}
