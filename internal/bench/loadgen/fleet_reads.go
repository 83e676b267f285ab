package loadgen

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"path"
	"sync"

	"github.com/civet-labs/cutlog/internal/bench/checker"
	"github.com/civet-labs/cutlog/internal/model/change"
)

// The keys of Report.Reads that only a fleet has.
const (
	listingName = "listing"
	pollName    = "poll"
	diffName    = "diff"
	searchName  = "search"
)

const (
	// diffPositionCount positions precede the end of a diff of the whole tree.
	diffPositionCount = 1000
	// One listing in parentListingInterval is of a directory of directories.
	parentListingInterval = 8
	// searchTextBytes are those of the random stamp with which generated content starts.
	searchTextBytes = 11
	// A search looks at up to maxSearchDrawCount files for one that still has its stamp.
	maxSearchDrawCount = 8
	maxViolationCount  = 100
)

// finishedSave is a save that has its outcome. The zero value is none.
type finishedSave struct {
	agentName             string
	agentIndex            checker.AgentIndex
	sequence, fingerprint uint64
}

// violationList is safe for concurrent additions.
type violationList struct {
	mutex sync.Mutex
	list  []checker.Violation
}

func (v *violationList) addSearchViolation(position uint64, format string, arguments ...any) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if len(v.list) < maxViolationCount {
		v.list = append(v.list, checker.Violation{Kind: checker.WrongSearch, Position: position, Detail: fmt.Sprintf(format, arguments...)})
	}
}

// startFleetReads starts this worker's share of the reads that a fleet's agents make besides those of their edits.
func (r *readLoads) startFleetReads() {
	share := float64(len(r.campaign.editors)) / float64(r.config.AgentCount)
	startLoad := func(name string, rate float64, read func(context.Context, connection) (int, error)) {
		if rate*share == 0 {
			return
		}
		arrivals := schedule{rate: rate * share, duration: r.config.Duration}
		r.startOpenLoop(name, arrivals, maxConcurrentReads, func(ctx context.Context) (itemCount int, err error) {
			err = r.drawEditor().callOnProcess(func(process *agentProcess) (err error) {
				itemCount, err = read(process.lifetime, process.connection)
				return err
			})
			return itemCount, err
		})
	}
	startLoad(listingName, r.config.ListingRate, r.listRandomDirectory)
	startLoad(pollName, r.config.PollRate, r.pollReceipt)
	startLoad(diffName, r.config.DiffRate, r.diffRandomRange)
	startLoad(searchName, r.config.SearchRate, r.searchRandomModule)
}

func (b *Benchmark) drawEditor() *editor {
	return b.campaign.editors[rand.IntN(len(b.campaign.editors))]
}

// drawDirectory returns the directory of a random file, unless that is a whole module.
func (b *Benchmark) drawDirectory() string {
	for layout := b.campaign.tasks.layout; ; {
		if file := rand.IntN(b.config.FileCount); !layout.isInFlatModule(file) {
			return path.Dir(layout.formatFilePath(file))
		}
	}
}

func (b *Benchmark) listRandomDirectory(ctx context.Context, source connection) (childCount int, _ error) {
	position, directory := b.seenPosition.Load(), b.drawDirectory()
	if rand.IntN(parentListingInterval) == 0 {
		directory = path.Dir(directory)
	}
	var children checker.Children
	for child, err := range source.listDirectory(ctx, position, directory) {
		if err != nil {
			return childCount, err
		}
		children.Add(&child)
		childCount++
	}
	b.recorder.Record(children.Observe(position, directory))
	return childCount, nil
}

// pollReceipt asks for the receipt of a random agent's last finished save. Early in a run it looks for an agent that has one.
func (b *Benchmark) pollReceipt(ctx context.Context, source connection) (int, error) {
	var polled finishedSave
	for drawCount := 0; polled.sequence == 0; drawCount++ {
		if drawCount == len(b.campaign.editors) {
			return 0, nil
		}
		e := b.drawEditor()
		e.mutex.Lock()
		polled = e.lastSave
		e.mutex.Unlock()
	}
	receipt, err := source.waitForOutcome(ctx, polled.agentName, polled.sequence)
	if err != nil {
		return 0, err
	}
	b.recorder.Record(checker.ObserveSave(polled.agentIndex, polled.sequence, polled.fingerprint, 0, receipt.Outcome))
	return 1, nil
}

// diffRandomRange compares the whole tree over the last positions or, half of the time, a component since any position of the run.
func (b *Benchmark) diffRandomRange(ctx context.Context, source connection) (differenceCount int, _ error) {
	from, directory := b.drawPastPosition(), path.Dir(b.drawDirectory())
	to := b.seenPosition.Load()
	if rand.IntN(2) == 0 {
		from, directory = max(to-min(to, diffPositionCount), b.treePosition, b.oldestPosition.Load()), ""
	}
	var diff checker.Diff
	for difference, err := range source.listDifferences(ctx, from, to, directory) {
		if err != nil {
			return differenceCount, err
		}
		diff.Add(&difference)
		differenceCount++
	}
	for _, side := range diff.Observe(from, to, directory) {
		b.recorder.Record(side)
	}
	return differenceCount, nil
}

// searchRandomModule searches a module for the stamp of one of its files. It must find that version, and only files with the stamp.
func (b *Benchmark) searchRandomModule(ctx context.Context, source connection) (matchCount int, _ error) {
	position, layout := b.seenPosition.Load(), b.campaign.tasks.layout
	file, expected, text, err := b.drawStampedFile(ctx, position)
	if err != nil || text == nil {
		return 0, err
	}
	isFound := false
	for match, err := range source.searchFiles(ctx, position, layout.formatModulePath(file/layout.moduleSize), string(text)) {
		if err != nil {
			return matchCount, err
		}
		if matchCount++; match.Path == expected.Path && match.Version == expected.Version {
			isFound = true
		} else if entry, content, err := b.source.ReadFile(ctx, position, match.Path); err != nil {
			return matchCount, err
		} else if entry.Version != match.Version || !bytes.Contains(content, text) {
			b.searchViolations.addSearchViolation(position, "a search for %q returned version %d of %q", text, match.Version, match.Path)
		}
	}
	if !isFound {
		b.searchViolations.addSearchViolation(position, "a search for %q omitted version %d of %q", text, expected.Version, expected.Path)
	}
	return matchCount, nil
}

// drawStampedFile returns a nil stamp if edits have replaced that of each file that it has read.
func (b *Benchmark) drawStampedFile(ctx context.Context, position uint64) (file int, _ change.Entry, stamp []byte, _ error) {
	for range maxSearchDrawCount {
		file = rand.IntN(b.config.FileCount)
		entry, content, err := b.readFile(ctx, b.source, position, file)
		stamp = content[:min(len(content), searchTextBytes)]
		if err != nil || len(stamp) == searchTextBytes && len(bytes.Trim(stamp, "0123456789abcdefghijklmnopqrstuvwxyz")) == 0 {
			return file, entry, stamp, err
		}
	}
	return 0, change.Entry{}, nil, nil
}
