package index

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// A diff either reads the changes between its positions or scans the subtree at
// both. It tries each with a growing budget, so it costs a small multiple of the cheaper.
var diffOperationBudgets = []int{1 << 12, 1 << 15, 1 << 18}

const (
	// treeWorkPerOperation is the cost of an operation in a diff from changes, in iterator steps.
	treeWorkPerOperation = 4
	// diffCacheSize lists of changed paths are kept for the next pages of their diffs.
	diffCacheSize = 8
)

type diffKey struct {
	low, high uint64
	prefix    string
}

// pathVersions is a path's version at the lower and at the higher position; 0 if it is absent.
type pathVersions struct {
	path      string
	low, high uint64
}

// diffPager fills one page.
type diffPager struct {
	*reader
	request   protocol.DiffRequest
	page      protocol.DiffPage
	byteCount int
}

// ListDifferences returns one page of the differences under a normalized prefix between two appended positions.
func (x *Index) ListDifferences(ctx context.Context, request protocol.DiffRequest) (protocol.DiffPage, error) {
	key := diffKey{min(request.From, request.To), max(request.From, request.To), request.Prefix}
	return runQuery(ctx, x, key.high, func(r *reader) protocol.DiffPage {
		pager := diffPager{reader: r, request: request}
		changed, found := x.diffs.Get(key)
		if !found && !request.ScanTree {
			changed, found = r.findChangedPathsIfCheaper(key)
		}
		if r.work = 0; !found {
			pager.fillFromTrees()
		} else if pager.fillFromChangedPaths(changed); pager.page.After != "" && r.err == nil {
			x.diffs.Add(key, changed)
		}
		return pager.page
	})
}

func (r *reader) findChangedPathsIfCheaper(key diffKey) ([]pathVersions, bool) {
	for _, budget := range diffOperationBudgets {
		if key.high-key.low <= uint64(budget) {
			if changed, found := r.findChangedPaths(key, budget); found {
				return changed, true
			}
		}
		if key.high-key.low > uint64(slices.Max(diffOperationBudgets)) || r.isSubtreeSmall(key, budget*treeWorkPerOperation) {
			break
		}
	}
	return nil, false
}

func (r *reader) isSubtreeSmall(key diffKey, workBudget int) bool {
	defer r.closeIterators(len(r.openIterators))
	r.work = 0
	for _, position := range []uint64{key.low, key.high} {
		for cursor := r.openTree(position, key.prefix, ""); r.work < workBudget && cursor.next(); {
			continue
		}
	}
	return r.work < workBudget
}

// findChangedPaths returns the sorted net changes, unless they have more than operationBudget operations.
func (r *reader) findChangedPaths(key diffKey, operationBudget int) ([]pathVersions, bool) {
	var changed []pathVersions
	var decoder blockDecoder
	indexes := map[string]int{}
	visit := func() bool {
		position := decoder.head.Position
		if position <= key.low || decoder.status != change.StatusApplied {
			return position < key.high
		}
		decoder.parseHeader()
		if operationBudget -= len(decoder.parsed.Operations); operationBudget < 0 {
			return false
		}
		for index := range decoder.parsed.Operations {
			operation := &decoder.parsed.Operations[index]
			if !decoder.writesFile(operation) || !change.HasPrefix(operation.Path, key.prefix) {
				continue
			}
			if _, seen := indexes[operation.Path]; !seen {
				// The base of the first applied operation is the version at the lower position.
				low := operation.BaseVersion
				if operation.BaseSequence != 0 {
					low = r.findPosition(decoder.log, operation.BaseSequence)
				}
				indexes[operation.Path], changed = len(changed), append(changed, pathVersions{path: operation.Path, low: low})
			}
			versions := &changed[indexes[operation.Path]]
			if versions.high = 0; operation.Kind == change.Put {
				versions.high = position
			}
		}
		return position < key.high
	}
	for position := key.low; position < key.high && operationBudget >= 0 && r.err == nil; {
		position = r.decodeBlock(position+1, &decoder, visit)
	}
	changed = slices.DeleteFunc(changed, func(versions pathVersions) bool { return versions.low == versions.high })
	slices.SortFunc(changed, func(left, right pathVersions) int { return strings.Compare(left.path, right.path) })
	return changed, operationBudget >= 0
}

// getVersion returns the entry that the change at version put, or nil for version 0.
func (r *reader) getVersion(path string, version uint64) *change.Entry {
	if version == 0 {
		return nil
	}
	entry, _ := r.seekEntry(appendEpochPrefix(nil, r.getEpoch(version), versionKind), path, version)
	if entry == nil || entry.Version != version {
		r.checkIntact(fmt.Errorf("path %q has no row for version %d", path, version))
	}
	return entry
}

func (p *diffPager) addDifference(path string, from, to *change.Entry) {
	p.page.Differences = append(p.page.Differences, change.Difference{Path: path, Old: from, New: to})
	p.byteCount += 3*len(path) + 2*entryOverheadBytes
}

func (p *diffPager) isFull() bool { return p.byteCount >= pageBytes || p.work >= pageWork }

func (p *diffPager) fillFromChangedPaths(changed []pathVersions) {
	start, found := slices.BinarySearchFunc(changed, p.request.After, func(versions pathVersions, after string) int { return strings.Compare(versions.path, after) })
	if found {
		start++
	}
	for _, versions := range changed[start:] {
		from, to := p.getVersion(versions.path, versions.low), p.getVersion(versions.path, versions.high)
		if p.request.From > p.request.To {
			from, to = to, from
		}
		if p.addDifference(versions.path, from, to); p.isFull() || p.err != nil {
			p.page.After = versions.path
			return
		}
	}
}

func (p *diffPager) fillFromTrees() {
	request := &p.request
	from, to := p.openTree(request.From, request.Prefix, request.After), p.openTree(request.To, request.Prefix, request.After)
	p.page.ScanTree = true
	for hasFrom, hasTo := from.next(), to.next(); hasFrom || hasTo; {
		order := bytes.Compare(from.path, to.path)
		atFrom, atTo := hasFrom && (!hasTo || order <= 0), hasTo && (!hasFrom || order >= 0)
		path := to.path
		if atFrom {
			path = from.path
		}
		if inFrom, inTo := atFrom && from.exists(), atTo && to.exists(); inFrom != inTo || inFrom && from.version != to.version {
			p.addDifference(string(path), decodeEntryIf(inFrom, from), decodeEntryIf(inTo, to))
		}
		if p.isFull() {
			p.page.After = string(path)
			return
		}
		if atFrom {
			hasFrom = from.next()
		}
		if atTo {
			hasTo = to.next()
		}
	}
}

func decodeEntryIf(exists bool, cursor *treeCursor) *change.Entry {
	if !exists {
		return nil
	}
	return &cursor.decodeFile().entry
}
