package checkout

import (
	"bytes"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/tools/git/gitformat"
)

// Resemblance is a guess, so it never decides what a save publishes: the save is refused until the user has decided.
const reasonPossibleCopy = "it may be a copy of a withheld file; ignore it, or use `cutlog save --include`"

const (
	maxSampledLines = 16
	// minSampledLineBytes leaves out the lines that unrelated files share, such as "}".
	minSampledLineBytes = 4
)

// lineSample holds the smallest hashes of a file's distinct lines, in ascending order. An edit of a few lines changes few of them.
type lineSample = []uint64

func sampleLines(content []byte) (sample lineSample) {
	for line := range bytes.Lines(content) {
		line = bytes.TrimSpace(line)
		hash := xxhash.Sum64(line)
		if index, isFound := slices.BinarySearch(sample, hash); !isFound && len(line) >= minSampledLineBytes {
			sample = slices.Insert(sample, index, hash)
			sample = sample[:min(len(sample), maxSampledLines)]
		}
	}
	return sample
}

// copyDetector finds the new files that resemble a withheld one by name or by content.
type copyDetector struct {
	// names holds the last components of files' paths, and the names of directories with a trailing slash.
	names       map[string]bool
	filesByLine map[uint64][]*withheldFile
	// absentPaths has the entry's path for each file of an entry that an earlier scan found absent.
	absentPaths map[*withheldFile]string
	published   publishedLines
}

// addNames adds the name of entry if the former rules ignored it at any depth, and the names of the files that left withheldPath with it.
func (d *copyDetector) addNames(withheldPath string, entry, current *withheldEntry) {
	name := path.Base(withheldPath)
	switch {
	case entry.isTypeUnknown:
		d.names[name], d.names[name+"/"] = true, true
	case entry.isNameIgnored && entry.isDirectory:
		d.names[name+"/"] = true
	case entry.isNameIgnored || current.isAbsent || current.identity != entry.identity:
		// A copy of the whole checkout changes every identity, but leaves each file at its path.
		currentHashes := map[string]client.Hash{}
		for _, file := range current.files {
			currentHashes[file.suffix] = file.sha256
		}
		for _, file := range entry.files {
			if entry.isNameIgnored || current.isAbsent || currentHashes[file.suffix] != file.sha256 {
				d.names[name+file.suffix] = true
			}
		}
	}
}

// addContents leaves out the content of the records, which is published already.
func (d *copyDetector) addContents(files []withheldFile, storedHashes map[client.Hash]bool) {
	isAdded := map[client.Hash]bool{}
	for index, file := range files {
		if storedHashes[file.sha256] || isAdded[file.sha256] {
			continue
		}
		isAdded[file.sha256] = true
		for _, hash := range file.sample {
			d.filesByLine[hash] = append(d.filesByLine[hash], &files[index])
		}
	}
}

func (d *copyDetector) matchesName(filePath string) bool {
	for filePath != "" {
		component, remainder, isDirectory := strings.Cut(filePath, "/")
		if d.names[filePath] || isDirectory && d.names[component+"/"] {
			return true
		}
		filePath = remainder
	}
	return false
}

// matchesContent reports whether local and a withheld file share at least half of the sampled lines of each.
// An absent file is compared indefinitely, so published lines alone, such as a license header, do not relate it to another name.
func (d *copyDetector) matchesContent(name string, local *localFile) (bool, error) {
	sample, sharedCounts := sampleLines(local.content), map[*withheldFile]int{}
	absentMatches := map[*withheldFile]bool{}
	for _, hash := range sample {
		for _, file := range d.filesByLine[hash] {
			if sharedCounts[file]++; 2*sharedCounts[file] < max(len(sample), len(file.sample)) {
				continue
			}
			if entryPath, isAbsent := d.absentPaths[file]; !isAbsent || file.sha256 == local.sha256 || path.Base(entryPath+file.suffix) == name {
				return true, nil
			}
			absentMatches[file] = true
		}
	}
	if len(absentMatches) == 0 {
		return false, nil
	}
	return d.mayShareUnpublishedLine(local.content, absentMatches)
}

// mayShareUnpublishedLine reports whether content has an unpublished line of a sample of files, or a sample cannot tell:
// a full sample of published lines omits whatever sets its file apart from the tracked ones.
func (d *copyDetector) mayShareUnpublishedLine(content []byte, files map[*withheldFile]bool) (bool, error) {
	isSampled := map[uint64]bool{}
	for file := range files {
		if len(file.sample) == maxSampledLines {
			if hasUnpublishedLine, err := d.published.lacksAnyLine(file.sample, d.filesByLine); err != nil || !hasUnpublishedLine {
				return true, err
			}
		}
		for _, hash := range file.sample {
			isSampled[hash] = true
		}
	}
	var sharedLines []uint64
	for line := range bytes.Lines(content) {
		if hash := xxhash.Sum64(bytes.TrimSpace(line)); isSampled[hash] {
			sharedLines, isSampled[hash] = append(sharedLines, hash), false
		}
	}
	return d.published.lacksAnyLine(sharedLines, d.filesByLine)
}

// checkPossibleCopies refuses a save whose scan has skipped a possible copy.
func (w *withheldSet) checkPossibleCopies(skipped []Omission, options SaveOptions) error {
	var copyPaths []string
	for _, omission := range skipped {
		if omission.Reason == reasonPossibleCopy {
			copyPaths = append(copyPaths, omission.Path)
		}
	}
	if len(copyPaths) == 0 {
		return nil
	}
	return w.appendAbsentPaths(fmt.Errorf(
		"%s has the name or much of the content of a withheld path, which was ignored until the rules changed; %s",
		gitformat.QuotePath(copyPaths[0]), formatInclusionAdvice(copyPaths, options)))
}

// appendAbsentPaths adds to the refusal of a possible copy the withheld paths that the user cannot see.
func (w *withheldSet) appendAbsentPaths(refusal error) error {
	index, err := w.loadIndex()
	if err != nil {
		return err
	}
	if paths := slices.Compact(slices.Sorted(maps.Values(index.absentPaths))); len(paths) > 0 {
		return fmt.Errorf("%w; the absent withheld paths %q count until they are ignored again",
			refusal, paths[:min(len(paths), maxAdvisedPaths)])
	}
	return refusal
}
