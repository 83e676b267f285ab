package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"

	"github.com/civet-labs/cutlog/internal/platform/bucket"
)

// claimedDirectory takes no object but a claim while it has no claim. An empty mount point would accept any, and the next mount hide them.
type claimedDirectory struct{ bucket.Directory }

// Create implements bucket.Bucket. It also fails if the directory is unmounted during the write.
func (d claimedDirectory) Create(ctx context.Context, key string, data []byte) error {
	if path.Dir(key) == path.Dir(clusterKey) {
		return d.Directory.Create(ctx, key, data)
	}
	if err := d.checkClaim(); err != nil {
		return err
	}
	err := d.Directory.Create(ctx, key, data)
	return cmp.Or(d.checkClaim(), err)
}

func (d claimedDirectory) checkClaim() error {
	_, err := d.FS.Stat(d.FS.PathJoin(d.Path, clusterKey))
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %s has no %s; %s", ErrEmptied, d.Path, clusterKey, emptiedRemedy)
	}
	return err
}
