package bucket

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"
)

// SetCredentialSources leaves only the role at roleURL, and the file whose path it returns.
func SetCredentialSources(t *testing.T, roleURL string) (path string) {
	path = filepath.Join(t.TempDir(), "credentials")
	for name, value := range map[string]string{
		// With a container's URI the role comes from that address alone.
		"AWS_CONTAINER_CREDENTIALS_FULL_URI": roleURL, "AWS_CONTAINER_CREDENTIALS_RELATIVE_URI": "", "AWS_WEB_IDENTITY_TOKEN_FILE": "",
		"AWS_ACCESS_KEY_ID": "", "AWS_ACCESS_KEY": "", "AWS_SECRET_ACCESS_KEY": "", "AWS_SECRET_KEY": "", "AWS_PROFILE": "",
		"AWS_CONTAINER_AUTHORIZATION_TOKEN": "", "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE": "",
		"AWS_SHARED_CREDENTIALS_FILE": path, "AWS_CONFIG_FILE": path,
	} {
		t.Setenv(name, value)
	}
	return path
}

// startRoleServer responds with 429 after its first request.
func startRoleServer(t *testing.T) (url string, requestCount *atomic.Int32) {
	requestCount = new(atomic.Int32)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		if requestCount.Add(1) > 1 {
			writer.WriteHeader(http.StatusTooManyRequests)
			return
		}
		expiration := time.Now().Add(time.Hour).Format(time.RFC3339)
		_, _ = fmt.Fprintf(writer, `{"AccessKeyId": "role", "SecretAccessKey": "secret", "Expiration": %q}`, expiration)
	}))
	t.Cleanup(server.Close)
	return server.URL, requestCount
}

func requireAccessKey(t *testing.T, chain *credentialChain, expected string) {
	t.Helper()
	value, err := chain.Retrieve()
	require.NoError(t, err)
	require.Equal(t, expected, value.AccessKeyID)
}

func TestRoleServesOnlyWhileTheCredentialsFileIsAbsent(t *testing.T) {
	roleURL, requestCount := startRoleServer(t)
	path, chain := SetCredentialSources(t, roleURL), newCredentialChain()
	requireAccessKey(t, chain, "role")
	for _, key := range []string{"first", "second"} {
		require.NoError(t, os.WriteFile(path, []byte("[default]\naws_access_key_id = "+key+"\naws_secret_access_key = secret\n"), 0o600))
		requireAccessKey(t, chain, key)
	}
	require.NoError(t, os.Truncate(path, 0))
	requireAccessKey(t, chain, "second")

	require.NoError(t, os.Remove(path))
	chain.file.retryAt = time.Time{}
	requireAccessKey(t, chain, "role")
	require.EqualValues(t, 1, requestCount.Load())
}

func TestFailedRefreshKeepsTheRoleUntilItExpires(t *testing.T) {
	roleURL, requestCount := startRoleServer(t)
	SetCredentialSources(t, roleURL)
	chain := newCredentialChain()
	requireAccessKey(t, chain, "role")
	chain.role.provider.(*credentials.IAM).SetExpiration(time.Time{}, 0)
	requireAccessKey(t, chain, "role")
	require.EqualValues(t, 2, requestCount.Load())

	chain.role.last.Expiration = time.Now()
	_, err := chain.Retrieve()
	require.ErrorContains(t, err, "429")
}
