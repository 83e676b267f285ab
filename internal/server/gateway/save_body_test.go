package gateway

import (
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/apierror"
)

// A pause of the gateway also causes this timeout, and the body may be a retry of a change that exists.
func TestBodyTimeoutIsNotARefusal(t *testing.T) {
	request := httptest.NewRequest(http.MethodPut, "/", iotest.ErrReader(os.ErrDeadlineExceeded))
	_, err := newBodyReader().readBody(httptest.NewRecorder(), request, time.Second)
	require.ErrorIs(t, err, apierror.Unavailable)
}
