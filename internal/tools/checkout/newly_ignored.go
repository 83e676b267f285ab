package checkout

import (
	"errors"
	"maps"
	"slices"
)

// An unsaved new file that an arriving rule ignores may be build output or half of an edit. So it is left out, but not silently.
const reasonNewlyIgnored = "it was an unsaved edit until a sync or a restore brought a rule that ignores it; " +
	"save it with `cutlog save --include`, or add it to " + excludeFile

// excludableConflict, as a value in newlyIgnoredBucket, says that excludeFile did not match the path when it got ConflictDeletedInStore.
// Only a pattern added since then is a decision to keep the file unsaved: an older one did not apply to the tracked file.
const excludableConflict = "conflict"

// describeNewlyIgnoredFiles names the topmost ignored path of each of paths, which are sorted.
func describeNewlyIgnoredFiles(paths []string, rules *localRules) (omissions []Omission) {
	for _, path := range paths {
		for parent := getParentPath(path); parent != ""; parent = getParentPath(parent) {
			if isIgnored, _ := rules.isIgnored(parent, true); isIgnored { // the search has loaded these rules without an error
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
	_, rules, rulesErr := c.loadLocalRules()
	excludeRules, excludesErr := c.loadExcludeRules()
	if err := errors.Join(rulesErr, excludesErr); err != nil {
		return nil, err
	}
	err = c.updateState(func(state *transaction) error {
		for _, path := range slices.Sorted(maps.Keys(listed)) {
			isIgnored, err := rules.isIgnored(path, false)
			isExcluded, _ := excludeRules.isIgnored(path, false) // it reads no file
			isKnown := state.hasPathAtOrBelow(recordsBucket, path) || state.hasPathAtOrBelow(conflictsBucket, path)
			hasConflict := ConflictKind(state.Bucket(conflictsBucket).Get([]byte(path))) == ConflictDeletedInStore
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
