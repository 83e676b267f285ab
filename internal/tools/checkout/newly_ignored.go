package checkout

import (
	"errors"
	"maps"
	"slices"
)

// An unsaved new file that an arriving rule ignores may be build output or half of an edit. So it is left out, but not silently.
const reasonNewlyIgnored = "it was an unsaved edit until a sync or a restore brought a rule that ignores it; " +
	"save it with `cutlog save --include`, or add it to " + excludeFile

// possibleMoveTarget, as a value in newlyIgnoredBucket, says that a tracked file was missing when the rule arrived.
const possibleMoveTarget = "possible_move"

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
// and ignored, and are not in excludeFile. It forgets the others.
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
			if isIgnored && !isExcluded && !isKnown && c.hasPath(path) {
				remaining = append(remaining, path)
			} else {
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
