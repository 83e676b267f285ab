package transport

import (
	"bufio"
	"cmp"
	"context"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"

	"github.com/civet-labs/cutlog/internal/model/apierror"
)

// forwardProxies maps the address of a gateway to the proxy that the environment names for it, or to the socket of a local proxy.
// A stream needs its socket, so http.Transport cannot do this for it. Nodes use no proxy.
type forwardProxies map[string]*url.URL

func getURLAddress(target *url.URL) string {
	return net.JoinHostPort(target.Hostname(), cmp.Or(target.Port(), map[string]string{"http": "80", "https": "443"}[target.Scheme]))
}

// findForwardProxies applies HTTPS_PROXY and NO_PROXY to gateways with TLS.
func findForwardProxies(gateways []*url.URL) (forwardProxies, error) {
	proxies := forwardProxies{}
	for _, gateway := range gateways {
		proxy, err := http.ProxyFromEnvironment(&http.Request{URL: gateway})
		if err != nil || proxy != nil && proxy.Scheme != "http" {
			return nil, apierror.New(apierror.InvalidArgument,
				"HTTPS_PROXY is not a URL such as http://proxy:3128; to connect directly, add %s to NO_PROXY", gateway.Hostname())
		} else if proxy != nil {
			proxies[getURLAddress(gateway)] = proxy
		}
	}
	return proxies, nil
}

// dialContext is tcpDialer.DialContext, through the proxy of address if it has one.
func (p forwardProxies) dialContext(ctx context.Context, network, address string) (net.Conn, error) {
	proxy, found := p[address]
	if !found {
		return tcpDialer.DialContext(ctx, network, address)
	} else if proxy.Scheme == socketNetwork {
		return new(net.Dialer).DialContext(ctx, socketNetwork, proxy.Path)
	}
	connection, err := tcpDialer.DialContext(ctx, network, getURLAddress(proxy))
	if err == nil {
		err = requestProxyTunnel(ctx, connection, proxy.User, address)
	}
	if err != nil {
		return nil, fmt.Errorf("proxy %s of HTTPS_PROXY: %w", proxy.Host, err)
	}
	return connection, nil
}

// requestProxyTunnel closes connection if it fails.
func requestProxyTunnel(ctx context.Context, connection net.Conn, user *url.Userinfo, address string) (err error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	stop := context.AfterFunc(ctx, func() { connection.Close() })
	defer func() {
		if !stop() {
			err = ctx.Err()
		} else if err != nil {
			connection.Close()
		}
	}()
	request := &http.Request{Method: http.MethodConnect, URL: &url.URL{Opaque: address}, Host: address, Header: http.Header{}}
	if user != nil {
		password, _ := user.Password()
		request.Header.Set("Proxy-Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(user.Username()+":"+password)))
	}
	if err := request.Write(connection); err != nil {
		return err
	}
	// A TLS server sends nothing before its client, so the reader takes no byte of the tunnel.
	reader := bufio.NewReader(io.LimitReader(connection, http.DefaultMaxHeaderBytes))
	response, err := http.ReadResponse(reader, request) //nolint:bodyclose // the body is the tunnel
	if err == nil && response.StatusCode/100 != 2 {
		err = fmt.Errorf("it responded to CONNECT %s with %.100q", address, response.Status)
	}
	return err
}
