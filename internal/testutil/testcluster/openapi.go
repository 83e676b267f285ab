package testcluster

import (
	"net/http"
	"path/filepath"

	"github.com/civet-labs/cutlog/internal/testutil/apitest"
)

// Every response that a test gets through http.DefaultClient is checked.
func init() { http.DefaultClient.Transport = CheckResponses(http.DefaultTransport) }

// CheckResponses returns a transport that fails each response which api/openapi.yaml does not allow.
func CheckResponses(next http.RoundTripper) http.RoundTripper {
	checked, err := apitest.NewTransport(filepath.Join(GetModuleRoot(), "api", "openapi.yaml"), next)
	if err != nil {
		panic(err)
	}
	return checked
}
