package checkout

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/civet-labs/cutlog/internal/model/gitattributes"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// listAncestorFiles returns the path of each of names in each directory above the prefixes.
func (c *Checkout) listAncestorFiles(names ...string) []string {
	paths := map[string]bool{}
	for _, prefix := range c.GetSettings().Prefixes {
		for prefix != "" {
			prefix = getParentPath(prefix)
			for _, name := range names {
				paths[localfs.JoinPath(prefix, name)] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(paths))
}

// loadMissingAncestorAttributes completes ancestorRulesBucket at Head. Format version 1 stored only the ignore files there.
func (r *syncRun) loadMissingAncestorAttributes(ctx context.Context) error {
	stored, err := r.loadBucket(ancestorRulesBucket)
	paths := slices.DeleteFunc(r.listAncestorFiles(gitattributes.FileName), func(path string) bool {
		_, isStored := stored[path]
		return isStored
	})
	if err != nil || len(paths) == 0 || r.GetPosition() == 0 {
		return err
	}
	contents, err := readStoredRuleFiles(ctx, r.store, r.GetPosition(), paths)
	if err != nil {
		return err
	}
	return r.updateState(func(state *transaction) (err error) {
		for path, content := range contents {
			err = errors.Join(err, state.Bucket(ancestorRulesBucket).Put([]byte(path), []byte(content)))
		}
		return err
	})
}

// reportBlockedAncestors reports each stored file at or above a prefix whose local directory has unsaved files. No save of those can apply.
func (r *syncRun) reportBlockedAncestors(ctx context.Context) error {
	prefixes := r.GetSettings().Prefixes
	if prefixes[0] == "" {
		return nil
	}
	directories := localfs.AddAncestors(slices.Values(prefixes))
	delete(directories, ".")
	entries, err := r.store.NewSnapshot(r.target.Position).StatFiles(ctx, slices.Sorted(maps.Keys(directories)))
	if err == nil {
		r.formerRules, _, err = r.loadLocalRules()
	}
	if err != nil {
		return err
	}
	for _, entry := range entries {
		for _, prefix := range prefixes {
			if getEntryState(&entry).isAbsent() || !isAtOrBelow(prefix, entry.Path) {
				continue
			}
			if isBlocked, err := r.hasUnsavedFile(prefix); err != nil {
				return err
			} else if isBlocked {
				r.result.Blocked = append(r.result.Blocked, Omission{entry.Path, reasonLocalFiles})
				break
			}
		}
	}
	return nil
}
