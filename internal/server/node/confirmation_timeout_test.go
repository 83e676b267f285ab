package node

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/clocktest"
)

func TestConfirmationTimeoutObeysTheRequest(t *testing.T) {
	for timeout, expected := range map[string]time.Duration{
		"100ms": 2100 * time.Millisecond, "1h": confirmationTimeout, "": confirmationTimeout, "-1h": confirmationTimeout,
	} {
		clocktest.Run(t, func(t *testing.T) {
			p, startTime := &process{confirmation: newConfirmation()}, time.Now()
			request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/v1/head?timeout="+timeout, nil)
			p.waitForVerifiedHistory(request)
			require.Equal(t, expected, time.Since(startTime), timeout)
		})
	}
}
