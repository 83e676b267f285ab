package transport

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/rpc/auth"
)

// This file has both ends of the Unix socket of `cutlog proxy`, which clients use like a gateway without TLS.

const (
	socketNetwork = "unix"
	// SocketPrefix precedes the path of a socket.
	SocketPrefix = socketNetwork + ":"
	// principalHeader, in the responses at ViewPath and to a tunnel, has the rights of the proxy's token, which its clients act with.
	principalHeader = "Cutlog-Principal"
)

// DialFunc is the type of net.Dialer.DialContext.
type DialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// parseSockets returns a URL for each server, and their sockets. Both are nil if no server is a socket.
func parseSockets(servers []string) (urls []*url.URL, sockets forwardProxies, _ error) {
	sockets = forwardProxies{}
	for index, server := range servers {
		if path, isSocket := strings.CutPrefix(strings.TrimSpace(server), SocketPrefix); isSocket && path != "" {
			urls = append(urls, &url.URL{Scheme: "http", Host: fmt.Sprint("local-proxy:", index+1)})
			sockets[getURLAddress(urls[len(urls)-1])] = &url.URL{Scheme: socketNetwork, Path: path}
		}
	}
	if urls == nil {
		return nil, nil, nil
	} else if len(urls) < len(servers) {
		return nil, nil, apierror.New(apierror.InvalidArgument, "servers are %q, expected only unix:PATH or only URLs", servers)
	}
	return urls, sockets, nil
}

// ResolveSocketPaths returns servers with an absolute path for each socket.
func ResolveSocketPaths(servers []string) (resolved []string, err error) {
	for _, server := range servers {
		if path, isSocket := strings.CutPrefix(strings.TrimSpace(server), SocketPrefix); isSocket {
			if path, err = filepath.Abs(path); err != nil {
				return nil, err
			}
			server = SocketPrefix + path
		}
		resolved = append(resolved, server)
	}
	return resolved, nil
}

// NewServerDialer returns the function that connects to the results of ParseServers: dialTCP, unless servers are sockets.
func NewServerDialer(servers []string, dialTCP DialFunc) DialFunc {
	if _, sockets, _ := parseSockets(servers); sockets != nil {
		return sockets.dialContext
	}
	return dialTCP
}

// UsesLocalProxy reports whether c.Servers are sockets.
func (c ClientConfig) UsesLocalProxy() bool {
	urls, _, _ := parseSockets(c.Servers)
	return urls != nil
}

// UsesLocalProxy reports whether the configured servers are sockets.
func (d *Dialer) UsesLocalProxy() bool { return d.tlsConfig == nil && len(d.proxies) > 0 }

// GetPrincipal returns the rights that the dialer's token claims. The nodes verify them.
func (d *Dialer) GetPrincipal() auth.Principal { return *d.principal.Load() }

func (d *Dialer) adoptProxyPrincipal(response *http.Response) {
	var principal auth.Principal
	if d.UsesLocalProxy() && json.Unmarshal([]byte(response.Header.Get(principalHeader)), &principal) == nil {
		d.principal.Store(&principal)
	}
}

// CheckRights applies check to the dialer's rights. Before it refuses, it asks a local proxy, whose token may have changed.
func (d *Dialer) CheckRights(check func(auth.Principal) error) error {
	if err := check(d.GetPrincipal()); err == nil || !d.UsesLocalProxy() {
		return err
	}
	_ = d.fetchViewFromGateways(d.lifetime) // if the proxy is down, its last rights stand
	return check(d.GetPrincipal())
}

// IsDenied reports whether the cluster has refused the dialer's token or its history.
func (d *Dialer) IsDenied() bool { return d.denial.Load() != nil }

// FetchView takes the view of a node, if that is newer. A client's view may otherwise be 45 s old.
func (d *Dialer) FetchView(ctx context.Context) error {
	_, err := d.fetchViewFromNodes(ctx, d.listViewSources)
	return err
}

// ConfirmHistory is FetchView, and then asks the gateways. It fails only if the cluster refuses the token or the history.
func (d *Dialer) ConfirmHistory(ctx context.Context) error {
	if d.FetchView(ctx) != nil && !d.IsDenied() {
		if err := d.fetchViewFromGateways(ctx); errors.Is(err, apierror.HistoryMismatch) {
			d.denial.CompareAndSwap(nil, apierror.From(err))
		}
	}
	return d.CheckDenial()
}

// SetPrincipalHeader is for a local proxy's responses.
func (d *Dialer) SetPrincipalHeader(header http.Header) {
	encoded, _ := json.Marshal(d.GetPrincipal()) // it always encodes
	header.Set(principalHeader, string(encoded))
}

// NewClientRelay returns the handler with which a local proxy forwards a request with its own token:
// one for TunnelPattern to that node, and any other to a gateway.
func (d *Dialer) NewClientRelay(logger *slog.Logger) func(http.ResponseWriter, *http.Request) error {
	relay := &Relay{d, d.http, slog.NewLogLogger(logger.Handler(), slog.LevelDebug), true}
	return func(writer http.ResponseWriter, request *http.Request) error {
		forwarded, target, err := d.newRelayedRequest(request)
		if err != nil {
			return err
		}
		d.SetPrincipalHeader(writer.Header())
		request = request.Clone(request.Context())
		request.Host, request.URL.Path, request.URL.RawPath = forwarded.Host, forwarded.URL.Path, forwarded.URL.RawPath
		request.Header["Authorization"] = forwarded.Header["Authorization"]
		request.Header.Set(HistoryHeader, d.Views.Get().HistoryID)
		relay.ForwardRequest(writer, request, cluster.Node{Name: cmp.Or(target.Name, forwarded.Host), Address: forwarded.URL.Host})
		return nil
	}
}

// newRelayedRequest returns the URL and the token with which d reaches the target of request. The node is zero for a gateway.
func (d *Dialer) newRelayedRequest(request *http.Request) (forwarded *http.Request, target cluster.Node, err error) {
	nodeText := request.PathValue("node")
	if nodeText == "" {
		forwarded, err = d.newHTTPRequest(request.Context(), d.getGateway().String(), Request{Path: request.URL.EscapedPath()})
		return forwarded, target, err
	}
	id, _ := strconv.ParseUint(nodeText, 10, 32) // no node has the ID 0
	target, _ = d.Views.Get().FindNode(cluster.NodeID(id))
	path := strings.TrimPrefix(request.URL.EscapedPath(), tunnelPrefix+nodeText)
	forwarded, err = d.newNodeRequest(request.Context(), cluster.NodeID(id), Request{Path: path})
	return forwarded, target, err
}
