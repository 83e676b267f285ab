package security

import (
	"crypto/tls"
	"encoding/base64"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/rpc/auth"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// proxiedGateway has a name of this machine that is not exempt from proxies, and a port at which nothing listens.
const proxiedGateway = "localhost.:1"

// startForwardProxy returns the address of a proxy that connects proxiedGateway to c, for the user "agent".
// It also ends TLS, because the gateway's certificate has only an IP address.
func startForwardProxy(t *testing.T, c *testcluster.Cluster) string {
	authority, err := auth.LoadAuthority(c.Directory)
	require.NoError(t, err)
	directory := t.TempDir()
	require.NoError(t, authority.IssueCredentials(directory, "localhost"))
	credentials, err := auth.LoadCredentials(directory)
	require.NoError(t, err)
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		assert.Equal(t, "CONNECT "+proxiedGateway, request.Method+" "+request.Host)
		if request.Header.Get("Proxy-Authorization") != "Basic "+base64.StdEncoding.EncodeToString([]byte("agent:p@ss")) {
			writer.WriteHeader(http.StatusProxyAuthRequired)
			return
		}
		gateway, err := tls.Dial("tcp", strings.TrimPrefix(c.Servers[0], "https://"), auth.NewClientTLS(credentials.NewNodeTLS().RootCAs))
		if !assert.NoError(t, err) {
			return
		}
		defer gateway.Close()
		client, _, err := http.NewResponseController(writer).Hijack()
		if !assert.NoError(t, err) {
			return
		}
		defer client.Close()
		_, _ = io.WriteString(client, "HTTP/1.1 200 Connection established\r\n\r\n")
		client = tls.Server(client, credentials.NewNodeTLS())
		go func() { _, _ = io.Copy(gateway, client); gateway.Close() }()
		_, _ = io.Copy(client, gateway)
	}))
	t.Cleanup(proxy.Close)
	return proxy.Listener.Addr().String()
}

func TestCommandsUseTheForwardProxy(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--tls")
	proxyAddress := startForwardProxy(t, c)
	invoke := func(proxyURL, exemptions string, arguments ...string) testcluster.Result {
		return c.Invoke(testcluster.Invocation{Arguments: arguments, Stdin: "content", Environment: []string{
			"CUTLOG_SERVER=https://" + proxiedGateway, "HTTPS_PROXY=" + proxyURL, "https_proxy=", "NO_PROXY=" + exemptions, "no_proxy=",
		}})
	}
	proxyURL := "http://agent:p%40ss@" + proxyAddress
	require.Empty(t, invoke(proxyURL, "", "put", "a").Stderr)
	require.Equal(t, "content", invoke(proxyURL, "", "cat", "a").Stdout)
	require.Contains(t, invoke(proxyURL, "localhost.", "head").Stderr, "connect to https://"+proxiedGateway, "NO_PROXY applies")

	refusal := invoke("http://agent:secret@"+proxyAddress, "", "head").Stderr
	require.Contains(t, refusal, "proxy "+proxyAddress+" of HTTPS_PROXY")
	require.Contains(t, refusal, "407")
	require.NotContains(t, refusal, "secret")
	require.Contains(t, invoke("socks5://"+proxyAddress, "", "head").Stderr, "NO_PROXY")
}

func TestTunnelNamesAReverseProxyThatDropsTheUpgrade(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--sequencers", "1")
	gateway, err := url.Parse(c.Servers[0])
	require.NoError(t, err)
	proxy := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(proxied *httputil.ProxyRequest) {
		proxied.SetURL(gateway)
		proxied.Out.Header.Del("Upgrade")
	}})
	defer proxy.Close()
	result := c.Invoke(testcluster.Invocation{Arguments: []string{"ls", "--server", proxy.URL}, Environment: []string{"CUTLOG_TUNNEL=1"}})
	require.Contains(t, result.Stderr, "a proxy in front of the gateway has removed")
}
