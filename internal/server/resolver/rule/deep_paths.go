package rule

import (
	"slices"
	"strings"

	"github.com/RaduBerinde/btreemap"

	"github.com/civet-labs/cutlog/internal/protocol"
)

// maxCountedDepth is that of the last directories whose files are counted. A count takes 20 times the two bytes that can name
// a directory, so collisions at greater depths are found in an ordered set of the deep files (journal/resolver-state.md).
const maxCountedDepth = protocol.MaxListedDepth

// deepPath is a path of more than maxCountedDepth components, with a zero byte after each.
// So it is a prefix of exactly its descendants, which directly follow it in byte order.
type deepPath = string

type deepPathSet = btreemap.BTreeMap[deepPath, struct{}]

func newDeepPathSet() *deepPathSet { return btreemap.New[deepPath, struct{}](8, strings.Compare) }

// deepOperation is an operation on a deep path. index indexes Parsed.operations.
type deepOperation struct {
	path  deepPath
	index int
}

// deepPlan is what the resulting tree has above and below a new file, beyond maxCountedDepth.
type deepPlan struct {
	ancestorPlan
	hasDescendant bool
}

// listDeepOperations sorts them by path.
func (p *Parsed) listDeepOperations() {
	for index := range p.operations {
		if path := p.Header.Operations[p.operations[index].headerIndex].Path; strings.Count(path, "/") >= maxCountedDepth {
			p.deepOperations = append(p.deepOperations, deepOperation{strings.ReplaceAll(path+"/", "/", "\x00"), index})
		}
	}
	slices.SortFunc(p.deepOperations, func(left, right deepOperation) int { return strings.Compare(left.path, right.path) })
}

// planDeepFiles fills r.deepPlans, and returns the deep files of the resulting tree.
func (r *Resolver) planDeepFiles(parsed *Parsed) *deepPathSet {
	if r.deepPlans = nil; len(parsed.deepOperations) == 0 {
		return r.deepFiles
	}
	resulting := r.deepFiles.Clone() // it copies nodes only when they change
	for _, operation := range parsed.deepOperations {
		if delta := r.fileDeltas[operation.index]; delta > 0 {
			resulting.ReplaceOrInsert(operation.path, struct{}{})
		} else if delta < 0 {
			resulting.Delete(operation.path)
		}
	}
	r.deepPlans = map[int32]deepPlan{}
	// outermost is the last new file that is below no other new one.
	var outermost deepPath
	for _, operation := range parsed.deepOperations {
		if r.fileDeltas[operation.index] <= 0 {
			continue
		}
		plan := deepPlan{ancestorPlan{blocker: r.findDeepBlocker(resulting, operation.path)}, hasDescendant(resulting, operation.path)}
		if plan.isBlocked = outermost != "" && strings.HasPrefix(operation.path, outermost); !plan.isBlocked {
			outermost = operation.path
		}
		r.deepPlans[parsed.operations[operation.index].headerIndex] = plan
	}
	return resulting
}

// findDeepBlocker returns the existing deep file above a new path that remains in resulting, or nil.
// No existing file is below another, so only the predecessor of path can be above it.
func (r *Resolver) findDeepBlocker(resulting *deepPathSet, path deepPath) *liveFile {
	for previous := range r.deepFiles.Descend(btreemap.LT(path), btreemap.Min[deepPath]()) {
		if strings.HasPrefix(path, previous) && resulting.Has(previous) {
			return r.files.find(r.seed.computeKey(strings.ReplaceAll(previous[:len(previous)-1], "\x00", "/")))
		}
		break
	}
	return nil
}

func hasDescendant(paths *deepPathSet, path deepPath) bool {
	for next := range paths.Ascend(btreemap.GT(path), btreemap.Max[deepPath]()) {
		return strings.HasPrefix(next, path)
	}
	return false
}
