package promises

import (
	"bytes"
	"crypto/rand"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/civet-labs/cutlog/internal/testutil/buckettest"
)

// faultyArchive is an S3 service that has outages.
type faultyArchive struct {
	service *buckettest.S3
	address string
	// A request fails while failureCount is positive. While hangCount is, it waits, and is executed late.
	failureCount, hangCount atomic.Int32
	// paths has the URL path of every upload.
	paths sync.Map
}

func startFaultyArchive(t *testing.T) *faultyArchive {
	a := &faultyArchive{}
	a.service = &buckettest.S3{Intercept: func(writer http.ResponseWriter, request *http.Request) bool {
		for a.hangCount.Load() > 0 && t.Context().Err() == nil {
			time.Sleep(100 * time.Millisecond)
		}
		if a.failureCount.Load() > 0 {
			buckettest.WriteError(writer, http.StatusServiceUnavailable, "ServiceUnavailable")
			return true
		} else if request.Method == http.MethodPut {
			a.paths.Store(request.URL.Path, true)
		}
		return false
	}}
	a.address = a.service.Start(t)
	return a
}

// newURL returns the URL of an unused prefix.
func (a *faultyArchive) newURL() string { return strings.Replace(a.address, "prefix", rand.Text(), 1) }

// startOutage returns the function that ends it.
func (a *faultyArchive) startOutage(g *generator) (end func()) {
	count := selectElement(g, &a.failureCount, &a.hangCount)
	count.Add(1)
	return func() { count.Add(-1) }
}

func (a *faultyArchive) interrupt(g *generator) {
	defer a.startOutage(g)()
	g.sleepUpTo(20 * time.Second)
}

// findObjects returns the objects of one archive that have the bytes.
func (a *faultyArchive) findObjects(archiveURL string, secret []byte) (holders []string) {
	parsed, _ := url.Parse(archiveURL) // a result of newURL
	for key := range a.paths.Range {
		path, object := key.(string), httptest.NewRecorder()
		if !strings.HasPrefix(path, "/cutlog"+parsed.Path) {
			continue
		}
		if a.service.ServeHTTP(object, httptest.NewRequest(http.MethodGet, path, nil)); bytes.Contains(object.Body.Bytes(), secret) {
			holders = append(holders, path)
		}
	}
	return holders
}
