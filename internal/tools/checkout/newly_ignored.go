package checkout

import (
	"errors"
	"maps"
	"slices"

	"github.com/civet-labs/cutlog/internal/tools/checkout/pathrules"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// An unsaved new file that an arriving rule ignores may be build output or half of an edit. So it is left out, but not silently.
const reasonNewlyIgnored = "it was an unsaved edit until a sync or a restore brought a rule that ignores it; " +
	"save it with `cutlog save --include`, or add it to " + excludeFile

// excludableConflict, as a value in newlyIgnoredBucket, says that excludeFile did not match the path when it got ConflictDeletedInStore.
// Only a pattern added since then is a decision to keep the file unsaved: an older one did not apply to the tracked file.
const excludableConflict = "conflict"

// describeNewlyIgnoredFiles names the topmost ignored path of each of paths, which are sorted.
func describeNewlyIgnoredFiles(paths []string, rules *pathrules.Rules) (omissions []Omission) {
	for _, path := range paths {
		for parent := localfs.GetParentPath(path); parent != ""; parent = localfs.GetParentPath(parent) {
			if isIgnored, _ := rules.IsIgnored(parent, true); isIgnored { // the search has loaded these rules without an error
				path = parent
			}
		}
		omissions = append(omissions, Omission{path, reasonNewlyIgnored})
	}
	return slices.Compact(omissions)
}

// refreshNewlyIgnoredFiles returns the files of newlyIgnoredBucket that still exist, are untracked
// and ignored, and are not in excludeFile. It forgets the others, except an excludableConflict, which ends once it is excluded.
func (c *Checkout) refreshNewlyIgnoredFiles() (remaining []string, err error) {
	listed, err := c.loadBucket(newlyIgnoredBucket)
	if err != nil || len(listed) == 0 {
		return nil, err
	}
	rules, err := loadRuleFiles(c)
	if err != nil {
		return nil, err
	}
	err = c.updateState(func(state *transaction) error {
		for _, path := range slices.Sorted(maps.Keys(listed)) {
			isIgnored, err := rules.current.IsIgnored(path, false)
			isExcluded, conflict := rules.isExcluded(path, false), state.getConflict(path)
			isKnown := state.isTrackedAtOrBelow(path) ||
				state.hasPathAtOrBelow(conflictsBucket, path) && conflict != ConflictDirectoryRemoved
			hasConflict := conflict == ConflictDeletedInStore
			switch {
			case hasConflict && isIgnored && isExcluded:
				err = errors.Join(err, state.setConflict(path, ""), state.Bucket(newlyIgnoredBucket).Delete([]byte(path)))
			case hasConflict:
			case listed[path] != excludableConflict && isIgnored && !isExcluded && !isKnown && c.hasPath(path):
				remaining = append(remaining, path)
			default:
				err = errors.Join(err, state.Bucket(newlyIgnoredBucket).Delete([]byte(path)))
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	return remaining, err
}
