package launcher

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/deploy/clusterfile"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/rpc/control"
	"github.com/civet-labs/cutlog/internal/rpc/retry"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/server/node"
)

const (
	// runningBootstrapTimeout bounds each wait: for the voters to listen, and for their first leader.
	runningBootstrapTimeout = time.Minute
	headTimeout             = 10 * time.Second
)

// ErrAlreadyBootstrapped is the result of RunOnVoters for a cluster that runs, and holds no change yet.
var ErrAlreadyBootstrapped = errors.New("a cluster is bootstrapped once, and this one is running already")

// bootstrapParameters is the body of a request to node.BootstrapPath.
type bootstrapParameters struct {
	// Nodes are those of the requesting host, so that all voters get the same.
	Nodes   []clusterfile.Node
	Archive string
	RestoreSource
}

// RunOnVoters bootstraps a cluster whose voters already run on empty directories, on whichever hosts, and returns once it has a leader.
func (b Bootstrap) RunOnVoters(ctx context.Context, clusterFilePath string, tlsConfig *tls.Config) error {
	dialer := transport.NewDialer(cluster.NewNodeViewHolder(b.File.GetView()), 0, tlsConfig)
	defer dialer.Close()
	if dialer.PollViews(ctx); dialer.Views.Get().HistoryID != "" {
		return b.describeRunningCluster(ctx, dialer)
	}
	recorded, err := LoadMembership(clusterFilePath, b.File)
	if err != nil {
		return err
	}
	if b.File.ListsDeparted(recorded) || !slices.Equal(b.File.GetView().ListVoters(), recorded.GetView().ListVoters()) {
		return fmt.Errorf("%s lists outdated voters or hosts; stop `cutlog serve`, empty the data directories, and bootstrap on each host",
			clusterFilePath)
	}
	b.File = recorded
	// No voter is changed unless all are empty: the others may be replacements, which must copy the state of that one.
	if err := requestOfVoters(ctx, dialer, transport.Request{Method: http.MethodGet, Path: node.BootstrapPath}); err != nil {
		return fmt.Errorf("a cluster is bootstrapped once, while every voter runs on an empty directory: %w", err)
	}
	if _, _, err := b.prepareArchive(ctx); err != nil {
		return err
	}
	body, err := json.Marshal(bootstrapParameters{b.File.Nodes, b.File.Archive, b.RestoreSource})
	if err != nil {
		return err
	}
	// The last voters refuse if a majority has formed the cluster meanwhile.
	requestErr := requestOfVoters(ctx, dialer, transport.Request{Method: http.MethodPut, Path: node.BootstrapPath, Body: body})
	ctx, cancel := context.WithTimeout(ctx, runningBootstrapTimeout)
	defer cancel()
	for dialer.PollViews(ctx); dialer.Views.Get().HistoryID == ""; dialer.PollViews(ctx) {
		if !retry.Sleep(ctx, minRestartDelay) {
			return errors.Join(fmt.Errorf("the voters elected no leader within %s; their logs have the cause, and this command can be repeated",
				runningBootstrapTimeout), requestErr)
		}
	}
	return nil
}

func (b Bootstrap) describeRunningCluster(ctx context.Context, dialer *transport.Dialer) error {
	ctx, cancel := context.WithTimeout(ctx, headTimeout)
	defer cancel()
	head, err := control.NewClient(dialer).FetchCommittedHead(ctx)
	if err == nil && head == 0 && b.RestoreURL == "" {
		return ErrAlreadyBootstrapped
	}
	return fmt.Errorf("a cluster is bootstrapped once, and this one already has history %s", dialer.Views.Get().HistoryID)
}

// requestOfVoters sends request to each voter of the cluster file in turn, and waits for those that are starting.
func requestOfVoters(ctx context.Context, dialer *transport.Dialer, request transport.Request) error {
	ctx, cancel := context.WithTimeout(ctx, runningBootstrapTimeout)
	defer cancel()
	view := dialer.Views.Get()
	for _, id := range view.ListVoters() {
		response, err := dialer.Do(ctx, id, request)
		for delays := retry.NewNetworkBackoff(); err != nil && transport.IsRetryable(err) && retry.Sleep(ctx, delays.NextBackOff()); {
			response, err = dialer.Do(ctx, id, request)
		}
		if err != nil {
			voter, _ := view.FindNode(id)
			return fmt.Errorf("%s at %s: %w", voter.Name, voter.Address, err)
		}
		response.Body.Close()
	}
	return nil
}

// NewVoterBootstrap returns node.Options.Bootstrap for the voter called name, whose own directory is b.DataDirectory.
// The sequencer's store refuses to replace any state.
func (b Bootstrap) NewVoterBootstrap(name string) func(context.Context, json.RawMessage) error {
	return func(ctx context.Context, encoded json.RawMessage) error {
		var parameters bootstrapParameters
		if err := json.Unmarshal(encoded, &parameters); err != nil {
			return err
		}
		directory := b.DataDirectory
		b.File.Nodes, b.File.Archive = parameters.Nodes, parameters.Archive
		b.RestoreSource, b.DataDirectory = parameters.RestoreSource, filepath.Dir(filepath.Clean(directory))
		voter, _ := b.File.GetView().FindNodeByName(name)
		return b.writeInitialStates(ctx, map[cluster.NodeID]string{voter.ID: directory})
	}
}
