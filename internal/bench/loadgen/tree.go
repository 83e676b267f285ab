package loadgen

import (
	"math/rand/v2"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/civet-labs/cutlog/internal/model/change"
)

// In basicLayout, file number n is PREFIX/module<n/50000>/component<n/1000>/package<n/50>/file<n>.go,
// whatever the number of files, so that runs of different sizes share one tree.
const (
	filesPerModule    = 50_000
	filesPerComponent = 1000
	filesPerPackage   = 50
)

// The probability of the file of rank k is proportional to (zipfOffset+k)^-zipfExponent:
// of 200,000 files, the top 1% get 25% of the saves.
const (
	zipfExponent = 1.1
	zipfOffset   = 1000
	// rankMultiplier is a prime above any file count, so it permutes the ranks
	// and spreads the busy files over all directories.
	rankMultiplier = 2_654_435_761
	// sharedFraction of the saves of several workers go to the first component.
	// The others stay in the worker's own range, whose versions it knows.
	sharedFraction = 0.01
)

// layout gives the paths and sizes of numbered files.
type layout interface {
	formatFilePath(file int) string
	// listDirectories returns few directories that together hold the files in [first, end).
	listDirectories(first, end int) []string
	// selectFileSize returns fixedSize unless that is 0.
	selectFileSize(file, fixedSize int) int
}

type basicLayout struct{ prefix string }

func (basicLayout) selectFileSize(_, fixedSize int) int { return drawFileSize(fixedSize) }

// tree is the layout of the files, and what this process knows about their versions.
type tree struct {
	layout
	prefix    string
	fileCount int
	// This worker preloads and saves the files in [first, end).
	first, end int
	// states holds, for each file, twice the position of its last known write,
	// plus 1 if that was a delete. The hot file and the large file come last.
	states []atomic.Uint64
	zipf   *rand.Zipf
}

// globalSource is a rand.Source that is safe for concurrent use.
type globalSource struct{}

func (globalSource) Uint64() uint64 { return rand.Uint64() }

func newTree(config *Config) *tree {
	t := &tree{prefix: config.TreePrefix, fileCount: config.FileCount, states: make([]atomic.Uint64, config.FileCount+2)}
	if t.layout = (basicLayout{t.prefix}); config.hasEditors() {
		t.layout = newCampaignLayout(config)
	}
	t.first, t.end = computeShare(config.FileCount, config.WorkerIndex, config.WorkerCount)
	// Rank k of one of W workers stands for rank k*W of the whole tree.
	t.zipf = rand.NewZipf(rand.New(globalSource{}), zipfExponent, max(zipfOffset/float64(config.WorkerCount), 1), uint64(t.end-t.first-1))
	return t
}

func (t *tree) getHotFile() int   { return t.fileCount }
func (t *tree) getLargeFile() int { return t.fileCount + 1 }

func (t *tree) drawFile() int {
	if t.end-t.first < t.fileCount && rand.Float64() < sharedFraction {
		return rand.IntN(min(t.fileCount, filesPerComponent))
	}
	return t.first + int(t.zipf.Uint64()*rankMultiplier%uint64(t.end-t.first))
}

// appendDirectory appends the path of the directory of directorySize files that holds file.
func (t basicLayout) appendDirectory(path []byte, file, directorySize int) []byte {
	path = strconv.AppendInt(append(append(path, t.prefix...), "/module"...), int64(file/filesPerModule), 10)
	if directorySize <= filesPerComponent {
		path = strconv.AppendInt(append(path, "/component"...), int64(file/filesPerComponent), 10)
	}
	if directorySize <= filesPerPackage {
		path = strconv.AppendInt(append(path, "/package"...), int64(file/filesPerPackage), 10)
	}
	return path
}

func (t *tree) formatPath(file int) string {
	switch file {
	case t.getHotFile():
		return t.prefix + "/hot.go"
	case t.getLargeFile():
		return t.prefix + "/large.go"
	}
	return t.formatFilePath(file)
}

func (t basicLayout) formatFilePath(file int) string {
	path := append(t.appendDirectory(make([]byte, 0, 96), file, filesPerPackage), "/file"...)
	return string(append(strconv.AppendInt(path, int64(file), 10), ".go"...))
}

// parsePath is the inverse of formatPath for this worker's files.
func (t *tree) parsePath(path string) (file int, isOwned bool) {
	_, name, _ := strings.Cut(path[len(t.prefix):], "/file")
	file, err := strconv.Atoi(strings.TrimSuffix(name, ".go"))
	return file, err == nil && file >= t.first && file < t.end
}

func (t basicLayout) listDirectories(first, end int) (directories []string) {
	for file := first; file < end; {
		size := filesPerPackage
		for _, larger := range []int{filesPerComponent, filesPerModule} {
			if file%larger == 0 && file+larger <= end {
				size = larger
			}
		}
		directories = append(directories, string(t.appendDirectory(nil, file, size)))
		file += size - file%size
	}
	return directories
}

// getVersion returns 0 for a file that is deleted or unknown.
func (t *tree) getVersion(file int) uint64 {
	state := t.states[file].Load()
	if state%2 == 1 {
		return 0
	}
	return state / 2
}

func (t *tree) learnWrite(file int, position uint64, isDelete bool) {
	state := 2 * position
	if isDelete {
		state++
	}
	storeMaximum(&t.states[file], state)
}

// learnOutcome updates the known versions from the outcome of request.
func (t *tree) learnOutcome(request *request, outcome *change.Outcome) {
	conflicts := outcome.Conflicts
	for index, file := range request.files {
		operation := &request.Operations[index]
		if outcome.Status == change.StatusApplied && operation.Kind != change.Assert {
			t.learnWrite(file, outcome.Position, operation.Kind == change.Delete)
		} else if len(conflicts) > 0 && conflicts[0].Path == operation.Path {
			// A base that mismatches although it is the last write names a delete.
			t.learnWrite(file, conflicts[0].Position, conflicts[0].Position == operation.BaseVersion)
			conflicts = conflicts[1:]
		}
	}
}

func storeMaximum(target *atomic.Uint64, value uint64) {
	for current := target.Load(); current < value && !target.CompareAndSwap(current, value); {
		current = target.Load()
	}
}
