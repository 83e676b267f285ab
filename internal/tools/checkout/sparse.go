package checkout

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/gitattributes"
	"github.com/civet-labs/cutlog/internal/tools/checkout/pathrules"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// listAncestorFiles returns the path of each of names in each directory above the prefixes.
func (c *Checkout) listAncestorFiles(names ...string) []string {
	paths := map[string]bool{}
	for _, prefix := range c.GetSettings().Prefixes {
		for prefix != "" {
			prefix = localfs.GetParentPath(prefix)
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
	contents, err := pathrules.ReadStoredFiles(ctx, r.store, r.GetPosition(), paths)
	if err != nil {
		return ignoreExpiry(err)
	}
	return r.updateState(func(state *transaction) (err error) {
		for path, content := range contents {
			err = errors.Join(err, state.Bucket(ancestorRulesBucket).Put([]byte(path), []byte(content)))
		}
		return err
	})
}

// reportBlockedAncestors reports each stored file above a prefix that has unsaved files. No save of those can apply.
func (r *syncRun) reportBlockedAncestors(ctx context.Context) error {
	prefixes := r.GetSettings().Prefixes
	if prefixes[0] == "" {
		return nil
	}
	directories := localfs.AddAncestors(slices.Values(prefixes))
	delete(directories, ".")
	entries, err := r.store.NewSnapshot(r.target.Position).StatFiles(ctx, slices.Sorted(maps.Keys(directories)))
	if err == nil {
		r.withheld, err = loadWithheldSet(r.Checkout)
	}
	if err != nil {
		return err
	}
	for _, entry := range entries {
		for _, prefix := range prefixes {
			if getEntryState(&entry).isAbsent() || !change.HasPrefix(prefix, entry.Path) {
				continue
			}
			if unsavedPaths, err := r.listUnsavedFiles(prefix); err != nil {
				return err
			} else if len(unsavedPaths) > 0 {
				r.result.Blocked = append(r.result.Blocked, Omission{entry.Path, reasonLocalFiles})
				break
			}
		}
	}
	return nil
}

// updateAncestorRules stores the rule files that apply to a sparse checkout but are not part of it.
func (r *syncRun) updateAncestorRules(ctx context.Context) error {
	paths, next := r.listAncestorFiles(pathrules.FileNames...), map[string]string{}
	previous, err := r.loadBucket(ancestorRulesBucket)
	if err == nil && len(paths) > 0 {
		next, err = pathrules.ReadStoredFiles(ctx, r.store, r.target.Position, paths)
	}
	if err != nil {
		return err
	}
	for path := range previous {
		if _, isAncestorFile := slices.BinarySearch(paths, path); !isAncestorFile {
			next[path] = "" // the prefixes have changed
		}
	}
	if maps.DeleteFunc(next, func(path, content string) bool { return content == previous[path] }); len(next) == 0 {
		return nil
	}
	return r.updateState(func(state *transaction) error {
		state.SyncTarget = &r.target
		for path, content := range next {
			former, err := readLocalFile(r.root, path, previous[path])
			if err == nil && !r.wasEmpty {
				err = state.addFormerRules(path, former)
			}
			if err := errors.Join(err, state.Bucket(ancestorRulesBucket).Put([]byte(path), []byte(content))); err != nil {
				return err
			}
		}
		return nil
	})
}
