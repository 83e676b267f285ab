package mount

import (
	"context"
	"fmt"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/access/contentcache"
)

// Options are the parameters of Run.
type Options struct {
	IsReadOnly bool
	// AdoptsHistory lets an earlier mount of the directory continue on a restored cluster.
	AdoptsHistory bool
	// Connect gets the servers of an earlier mount of the directory, or none. It returns those that it has used. Run closes the client.
	// It is called again, without servers, when the cluster refuses the token.
	Connect func(servers []string) (*client.Client, []string, error)
	// ResolvePosition returns the position to show. isExplicit is false for the default, which an earlier mount's position overrides.
	ResolvePosition func(context.Context, *client.Client) (position uint64, isExplicit bool, _ error)
	// Cache may be nil.
	Cache *contentcache.Cache
	// ReportReady is called once the directory can be used.
	ReportReady func(position uint64) error
	// ReportError gets the cause of each EIO. It must not block.
	ReportError func(error)
}

func newNoFUSEError(cause error) error {
	return fmt.Errorf("FUSE is not available (%w); use `cutlog checkout`, with --prefix for a part of the tree", cause)
}
