package node

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"

	"github.com/civet-labs/cutlog/internal/model/apierror"
)

// BootstrapPath is the route at which a running voter without a history takes a bootstrap.
// GET only checks that it would. The body of a PUT is JSON for Options.Bootstrap.
const BootstrapPath = "/internal/bootstrap"

const maxBootstrapRequestBytes = 4 << 20

// bootstrapRequest ends a boot, because the role must close its store first.
type bootstrapRequest struct{ parameters json.RawMessage }

func (bootstrapRequest) Error() string { return "the operator has requested a bootstrap" }

func (p *process) checkBootstrap(http.ResponseWriter, *http.Request) error {
	if p.options.Bootstrap == nil || !slices.Contains(p.options.ClusterFile.ListVoters(), p.Self.ID) {
		return apierror.New(apierror.InvalidArgument, "%s is not a voter in its cluster file", p.Self.Name)
	}
	if view := p.Views.Get(); view.HistoryID != "" || view.Version > 1 {
		return apierror.New(apierror.InvalidArgument, "%s already belongs to a history", p.Self.Name)
	}
	return nil
}

func (p *process) serveBootstrap(writer http.ResponseWriter, request *http.Request) error {
	if err := p.checkBootstrap(writer, request); err != nil {
		return err
	}
	var parameters json.RawMessage
	if err := json.NewDecoder(http.MaxBytesReader(writer, request.Body, maxBootstrapRequestBytes)).Decode(&parameters); err != nil {
		return apierror.New(apierror.InvalidArgument, "decode the bootstrap's parameters: %v", err)
	}
	writer.Header().Set("Content-Length", "0")
	_ = http.NewResponseController(writer).Flush() // fails only if the client is gone
	p.stopBoot(bootstrapRequest{parameters})
	return nil
}

// runBootstrap restarts the process, which then starts like any bootstrapped voter.
func runBootstrap(ctx context.Context, options Options, request bootstrapRequest) error {
	if err := options.Bootstrap(ctx, request.parameters); err != nil {
		options.Logger.Error("the bootstrap failed", "node", options.Name, "error", err)
	}
	return restartProcess(ctx)
}
