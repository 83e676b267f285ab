package node

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestConfirmationTimeoutObeysTheRequest(t *testing.T) {
	for timeout, expected := range map[string]time.Duration{
		"100ms": 2100 * time.Millisecond, "1h": confirmationTimeout, "": confirmationTimeout, "-1h": confirmationTimeout,
	} {
		request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/v1/head?timeout="+timeout, nil)
		require.Equal(t, expected, getConfirmationTimeout(request), timeout)
	}
}
