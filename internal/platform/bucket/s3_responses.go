package bucket

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
)

// maxDocumentBytes exceeds a listing of 1,000 keys of the greatest length.
const maxDocumentBytes = 16 << 20

var errForeignResponse = errors.New("the response is not one of S3; check the endpoint and any proxy")

// resultElements has the root element of each result, by the query parameter of its request.
var resultElements = map[string][]string{
	"list-type": {"ListBucketResult"}, "versions": {"ListVersionsResult"}, "delete": {"DeleteResult"},
	"versioning": {"VersioningConfiguration"},
	"location":   {"LocationConstraint", "CreateBucketConfiguration"}, // SeaweedFS sends the second
}

// responseChecker refuses the responses that minio-go would misread. It decodes
// any XML document as an empty result, and takes any 404 for a missing object or bucket.
type responseChecker struct{ next http.RoundTripper }

// RoundTrip implements http.RoundTripper.
func (c responseChecker) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Body != nil {
		body := &detachableReader{source: request.Body}
		defer body.detach()
		request = request.Clone(request.Context())
		request.Body = io.NopCloser(body) // as is the library's
	}
	response, err := c.next.RoundTrip(request)
	if err != nil || response.StatusCode == http.StatusPartialContent && request.Header.Get("Range") != "" {
		return response, err
	}
	body, err := io.ReadAll(io.LimitReader(response.Body, maxDocumentBytes))
	response.Body.Close()
	if err != nil {
		return nil, err
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	isSuccess := response.StatusCode < http.StatusMultipleChoices
	switch root := parseRootElement(body); {
	case root == "Error" && isSuccess: // S3 sends this if it fails after the header
		response.StatusCode = http.StatusInternalServerError
	case root == "Error":
	case response.StatusCode == http.StatusNotFound || isSuccess && !isResult(request, response, root):
		return nil, fmt.Errorf("%w: it has the status %d and the body %.80q", errForeignResponse, response.StatusCode, body)
	}
	return response, nil
}

// detachableReader ends net/http's reads of a request's body, which can continue
// after the response. The library's next try rewinds the same reader, and would lose bytes to them.
type detachableReader struct {
	mutex  sync.Mutex
	source io.Reader
}

// Read implements io.Reader.
func (r *detachableReader) Read(buffer []byte) (int, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.source.Read(buffer)
}

func (r *detachableReader) detach() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.source = http.NoBody
}

// parseRootElement returns "" unless document is complete.
func parseRootElement(document []byte) string {
	var root struct{ XMLName xml.Name }
	if xml.Unmarshal(document, &root) != nil {
		return ""
	}
	return root.XMLName.Local
}

// isResult reports whether a successful response, other than a range of an object, is what S3 sends for request.
func isResult(request *http.Request, response *http.Response, root string) bool {
	for parameter := range request.URL.Query() {
		if expected, found := resultElements[parameter]; found {
			return slices.Contains(expected, root)
		}
	}
	return request.Method == http.MethodPut && root == "" && response.Header.Get("ETag") != "" ||
		request.Method == http.MethodDelete && response.StatusCode == http.StatusNoContent
}
