package archive

import (
	"context"
	"sync"
	"time"
)

// discardTimeout bounds a deletion that outlives the context of its uploads.
const discardTimeout = 5 * time.Second

// UploadSet holds the keys that the packs of one context have tried to create. Their nonces are random, so no other writer has them.
// It is safe for concurrent use.
type UploadSet struct {
	mutex sync.Mutex
	keys  []string
}

type uploadSetKey struct{}

// WithUploadSet returns a context whose packs add their keys to set.
func WithUploadSet(ctx context.Context, set *UploadSet) context.Context {
	return context.WithValue(ctx, uploadSetKey{}, set)
}

func recordUploads(ctx context.Context, keys ...string) {
	if set, found := ctx.Value(uploadSetKey{}).(*UploadSet); found {
		set.addKeys(keys)
	}
}

func (u *UploadSet) addKeys(keys []string) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.keys = append(u.keys, keys...)
}

func (u *UploadSet) takeKeys() (keys []string) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	keys, u.keys = u.keys, nil
	return keys
}

// DiscardUploads deletes the objects of set. **No checkpoint may name them, now or later.**
// It works after the end of ctx too. If it fails, set keeps the keys, and DeleteOrphans eventually deletes the objects.
func (s Store) DiscardUploads(ctx context.Context, set *UploadSet) {
	if keys := set.takeKeys(); len(keys) > 0 {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), discardTimeout)
		defer cancel()
		if s.Bucket.Delete(ctx, keys...) != nil {
			set.addKeys(keys)
		}
	}
}

// RunOrDiscard deletes the packs that upload has written if it fails.
func (s Store) RunOrDiscard(ctx context.Context, upload func(context.Context) error) error {
	var set UploadSet
	err := upload(WithUploadSet(ctx, &set))
	if err != nil {
		s.DiscardUploads(ctx, &set)
	}
	recordUploads(ctx, set.takeKeys()...)
	return err
}
