package node

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/civet-labs/cutlog/internal/auth"
	"github.com/civet-labs/cutlog/internal/cluster"
	"github.com/civet-labs/cutlog/internal/disk"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/transport"
)

// ErrRemoved is Run's error for a node that is no longer a member.
var ErrRemoved = errors.New("the node was removed from the cluster")

// drainTimeout bounds the wait for requests in flight at a graceful stop.
const drainTimeout = time.Second

// Options configure one node.
type Options struct {
	// ClusterFile is the view that the cluster file describes.
	ClusterFile *cluster.View
	// Name selects the node, in the cluster file or else in the committed view.
	Name          string
	DataDirectory string
	// Credentials is nil for a loopback cluster without TLS.
	Credentials  *auth.Credentials
	FlushLatency time.Duration
	ReplaceAfter time.Duration
	// Debug serves profiles and fault injection under /debug/.
	Debug  bool
	Logger *slog.Logger
	Roles  map[cluster.Role]StartFunc
}

type process struct {
	Environment
	options       Options
	tlsConfig     *tls.Config
	registry      *prometheus.Registry
	authenticator *auth.Authenticator
	endpoint      *transport.Endpoint
	service       atomic.Pointer[Service]

	stopping                          atomic.Bool
	diskFreeBytes, diskBytesPerSecond atomic.Uint64
}

// Run runs a node until ctx ends or the node fails.
func Run(ctx context.Context, options Options) error {
	lock, err := LockDirectory(options.DataDirectory)
	if err != nil {
		return err
	}
	defer lock.Close()
	p, err := newProcess(ctx, options)
	if err != nil {
		return err
	}
	defer p.endpoint.Close()
	listener, err := p.listen(ctx)
	if err != nil {
		return err
	}
	defer listener.Close()
	p.registerMetrics()
	p.registerRoutes()
	service, err := options.Roles[p.Self.Role](&p.Environment)
	if err != nil {
		return fmt.Errorf("start %s: %w", p.Self.Name, err)
	}
	p.service.Store(&service)
	p.mux.Handle("/", p.fallback)
	return p.serve(ctx, listener)
}

func newProcess(ctx context.Context, options Options) (*process, error) {
	p := &process{options: options, registry: prometheus.NewRegistry()}
	p.Environment = Environment{
		Boot: 1 + rand.Uint64N(math.MaxUint64), DataDirectory: options.DataDirectory, Flusher: new(disk.Flusher),
		Logger: options.Logger.With("node", options.Name), Metrics: p.registry,
		Views: cluster.NewNodeViewHolder(options.ClusterFile), ReplaceAfter: options.ReplaceAfter,
		GrantKey: []byte(options.ClusterFile.ClusterID), startTime: time.Now(), mux: http.NewServeMux(),
	}
	p.Flusher.SetLatency(options.FlushLatency)
	p.FS = disk.WrapFS(vfs.Default, p.Flusher)
	if options.Credentials != nil {
		p.tlsConfig, p.GrantKey = options.Credentials.NewNodeTLS(), options.Credentials.Key
	}
	p.ClientDialer = transport.NewDialer(p.Views, 0, p.tlsConfig)
	if err := p.establishIdentity(ctx); err != nil {
		return nil, err
	}
	p.Dialer = transport.NewDialer(p.Views, p.Self.ID, p.tlsConfig)
	p.authenticator = auth.NewAuthenticator(options.Credentials, p.Views)
	p.endpoint = transport.NewEndpoint(p.Dialer, p)
	p.endpoint.Logger, p.Sender = p.Logger, p.endpoint
	return p, nil
}

// establishIdentity sets p.Self, and refuses another node's data directory.
func (p *process) establishIdentity(ctx context.Context) error {
	saved, err := loadState(p.DataDirectory)
	if errors.Is(err, errDamagedState) {
		p.Logger.Warn("replacing a damaged state file", "error", err)
	} else if err != nil {
		return err
	}
	if saved != nil {
		if clusterID := p.Views.Get().ClusterID; saved.View.ClusterID != clusterID {
			return fmt.Errorf("data directory %s belongs to cluster %s, but the cluster file is for %s", p.DataDirectory, saved.View.ClusterID, clusterID)
		}
		p.Views.Update(&saved.View)
	}
	var found bool
	p.Self, found = p.Views.Get().FindNodeByName(p.options.Name)
	// A node that was just added may be missing from the first view that is fetched.
	for attempt := 0; !found && attempt < 10; attempt++ {
		time.Sleep(transport.GetBackoff(attempt))
		if err := p.ClientDialer.FetchView(ctx); err != nil {
			return fmt.Errorf("node %q is not in the cluster file, and the cluster did not answer: %w", p.options.Name, err)
		}
		p.Self, found = p.Views.Get().FindNodeByName(p.options.Name)
	}
	switch {
	case !found:
		return fmt.Errorf("node %q is neither in the cluster file nor a member; add it with `cutlog node add`", p.options.Name)
	case saved != nil && saved.Node != p.Self.ID:
		return fmt.Errorf("data directory %s belongs to node ID %d, but %s has ID %d", p.DataDirectory, saved.Node, p.Self.Name, p.Self.ID)
	case p.Self.Removed:
		return ErrRemoved
	case saved == nil:
		return errors.Join(p.saveState(p.Views.Get()), disk.SyncDirectory(p.FS, filepath.Dir(filepath.Clean(p.DataDirectory))))
	}
	return nil
}

func (p *process) saveState(view *cluster.View) error {
	return disk.ReplaceFile(p.FS, filepath.Join(p.DataDirectory, stateFileName), encodeState(&savedState{p.Self.ID, *view}))
}

func (p *process) listen(ctx context.Context) (net.Listener, error) {
	address := p.Self.Address
	if !auth.IsLoopbackAddress(address) {
		if p.tlsConfig == nil {
			return nil, fmt.Errorf("%s has the address %s; without credentials a node listens on loopback only (see `cutlog cluster init`)", p.Self.Name, address)
		}
		// The host's own name may resolve to loopback here, or to a NAT address.
		_, port, err := net.SplitHostPort(address)
		if err != nil {
			return nil, err
		}
		address = ":" + port
	}
	listener, err := transport.Listen(ctx, address)
	if err != nil || p.tlsConfig == nil {
		return listener, err
	}
	return tls.NewListener(listener, p.tlsConfig), nil
}

func (p *process) serve(ctx context.Context, listener net.Listener) error {
	stopContext, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	// Background work outlives stopContext: a stopping node still says that it is.
	background, cancelBackground := context.WithCancel(context.WithoutCancel(ctx))
	defer cancelBackground()
	server := p.newHTTPServer()
	defer server.Close()
	go func() { stop(server.Serve(listener)) }()
	go p.authenticator.Run(background)
	go p.sampleDisk(background)
	go RunPeriodically(background, HeartbeatInterval, p.sendHeartbeat)
	go p.watchViews(background, stop)
	serviceContext, stopService := context.WithCancel(background)
	defer stopService()
	context.AfterFunc(stopContext, func() {
		p.stopping.Store(true)
		p.sendHeartbeat()
		if p.Self.Role == cluster.Gateway {
			p.drainRequests(server)
		}
		stopService()
	})
	p.Logger.Info("node started", "role", p.Self.Role, "address", p.Self.Address, "tls", p.tlsConfig != nil)

	if err := p.getService().Run(serviceContext); err != nil && !errors.Is(err, context.Canceled) {
		return err
	}
	p.Logger.Info("node stopped")
	if ctx.Err() != nil {
		return nil
	}
	return context.Cause(stopContext)
}

// drainRequests lets a gateway answer the requests that it has accepted. Other
// roles need their port while they stop, and their clients fail over by themselves.
func (p *process) drainRequests(server *http.Server) {
	ctx, cancel := context.WithTimeout(context.Background(), drainTimeout)
	defer cancel()
	if err := server.Shutdown(ctx); err != nil {
		p.Logger.Info("ending the requests that are still open", "timeout", drainTimeout)
	}
}

func (p *process) watchViews(ctx context.Context, stop context.CancelCauseFunc) {
	p.Views.Follow(ctx, func(view *cluster.View) {
		if view.Version > 0 {
			if err := p.saveState(view); err != nil {
				p.Logger.Warn("cannot save the cluster view", "error", err)
			}
		}
		if self, _ := view.FindNode(p.Self.ID); self.Removed {
			stop(ErrRemoved)
		}
	})
}

func (p *process) getService() Service { return *p.service.Load() }

// HandleMessages implements transport.Handler.
func (p *process) HandleMessages(from protocol.Address, messages []protocol.Message) {
	defer ExitOnPanic()
	forService := messages[:0]
	for _, message := range messages {
		if update, ok := message.(*protocol.UpdateView); ok {
			p.Views.Update(&update.View)
		} else {
			forService = append(forService, message)
		}
	}
	if service := p.service.Load(); service != nil && len(forService) > 0 {
		(*service).HandleMessages(from, forService)
	}
}

// HandleDisconnect implements transport.Handler.
func (p *process) HandleDisconnect(peer protocol.Address) {
	defer ExitOnPanic()
	if service := p.service.Load(); service != nil {
		(*service).HandleDisconnect(peer)
	}
}
