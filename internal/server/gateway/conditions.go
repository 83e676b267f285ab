package gateway

import (
	"io"
	"math"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
)

var emptySuffixRangePattern = regexp.MustCompile(`([=,])\s*-\s*0+\b`)

// normalizeRange removes the cases in which http.ServeContent would respond with a range of no bytes.
func normalizeRange(request *http.Request, size uint64) {
	if ranges := request.Header.Get("Range"); ranges != "" && size > 0 && request.Method == http.MethodGet {
		request.Header.Set("Range", emptySuffixRangePattern.ReplaceAllString(ranges, "${1}"+strconv.FormatUint(size, 10)+"-"))
	} else {
		request.Header.Del("Range")
	}
}

// statusRecorder is an http.ResponseWriter that keeps only the status.
type statusRecorder struct {
	header     http.Header
	statusCode int
}

func (r *statusRecorder) Header() http.Header            { return r.header }
func (r *statusRecorder) Write(data []byte) (int, error) { return len(data), nil }
func (r *statusRecorder) WriteHeader(statusCode int)     { r.statusCode = statusCode }

// evaluateConditions returns the status that http.ServeContent gives request. As a HEAD, that reads no content.
func evaluateConditions(request *http.Request, size uint64, entityTag string) int {
	probe := &http.Request{Method: http.MethodHead, Header: request.Header}
	recorder := &statusRecorder{header: http.Header{"Etag": {entityTag}, "Content-Type": nil}}
	http.ServeContent(recorder, probe, "", time.Time{}, io.NewSectionReader(strings.NewReader(""), 0, int64(min(size, math.MaxInt64))))
	return recorder.statusCode
}

// hasConditions reports whether a response may have less than the whole file. Files have no modification time.
func hasConditions(request *http.Request) bool {
	header := request.Header
	return request.Method == http.MethodHead || header["Range"] != nil || header["If-Match"] != nil || header["If-None-Match"] != nil
}

// respondWithoutContent reports whether the response needs no content, and then sends it.
func (c *call) respondWithoutContent(entry change.Entry, entityTag string) bool {
	if normalizeRange(c.request, entry.Size); !hasConditions(c.request) {
		return false
	}
	switch statusCode := evaluateConditions(c.request, entry.Size, entityTag); {
	case statusCode == http.StatusPreconditionFailed:
		apierror.WriteResponseWithStatus(c.writer, statusCode,
			apierror.New(apierror.InvalidArgument, "If-Match does not name the file's ETag, which is %s", entityTag))
	case statusCode == http.StatusRequestedRangeNotSatisfiable:
		c.writer.Header().Set("Content-Range", "bytes */"+strconv.FormatUint(entry.Size, 10))
		apierror.WriteResponseWithStatus(c.writer, statusCode,
			apierror.New(apierror.InvalidArgument, "Range is malformed, or selects none of the file's %d bytes", entry.Size))
	case statusCode == http.StatusNotModified:
		c.setFileHeaders(entry, entityTag)
		c.writer.WriteHeader(statusCode)
	case c.request.Method == http.MethodHead:
		c.setFileHeaders(entry, entityTag)
		c.writer.Header().Set("Content-Length", strconv.FormatUint(entry.Size, 10))
	default:
		return false
	}
	return true
}
