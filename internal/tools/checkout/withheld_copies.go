package checkout

import (
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/tools/git/gitformat"
)

// Resemblance is a guess, so it never decides what a save publishes: the save is refused until the user has decided.
const reasonPossibleCopy = "it may be a copy of a withheld file; ignore it, or use `cutlog save --include`"

const maxSampledLines = 16

// lineSample holds the smallest hashes of a file's distinct lines, in ascending order. An edit of a few lines changes few of them.
type lineSample = []uint64

func sampleLines(content []byte) (sample lineSample) {
	for hash := range hashLines(content) {
		if index, isFound := slices.BinarySearch(sample, hash); !isFound {
			sample = slices.Insert(sample, index, hash)
			sample = sample[:min(len(sample), maxSampledLines)]
		}
	}
	return sample
}

// sampleIndex maps each sampled line to its files.
type sampleIndex map[uint64][]*withheldFile

func (i sampleIndex) addFile(file *withheldFile) {
	for _, hash := range file.sample {
		i[hash] = append(i[hash], file)
	}
}

// countRequiredLines returns how many lines similar files share: half of each sample.
func countRequiredLines(left, right lineSample) int { return (max(len(left), len(right), 1) + 1) / 2 }

func isSimilar(left, right lineSample) bool {
	sharedLines := slices.DeleteFunc(slices.Clone(left), func(hash uint64) bool { return !slices.Contains(right, hash) })
	return len(sharedLines) >= countRequiredLines(left, right)
}

// findSimilarFiles returns the files for which isSimilar holds with sample.
func (i sampleIndex) findSimilarFiles(sample lineSample) (files []*withheldFile) {
	sharedCounts := map[*withheldFile]int{}
	for _, hash := range sample {
		for _, file := range i[hash] {
			if sharedCounts[file]++; sharedCounts[file] == countRequiredLines(sample, file.sample) {
				files = append(files, file)
			}
		}
	}
	return files
}

// describeLines sets the sample and the unique lines of file. isStored means that a record has the same content.
func (w *withheldSet) describeLines(file *withheldFile, content []byte, isStored bool) error {
	file.sample, file.uniqueLines, file.hasUniqueLines = sampleLines(content), nil, isStored
	if isStored || len(file.sample) == 0 {
		return nil
	}
	tracked, err := w.loadTrackedLines()
	if file.hasUniqueLines = 2*len(tracked.dropTrackedLines(slices.Clone(file.sample))) <= len(file.sample); file.hasUniqueLines {
		file.uniqueLines = newLineSet(tracked.dropTrackedLines(slices.Collect(hashLines(content))))
	}
	return err
}

// copyDetector finds the new files that resemble a withheld one by name or by content.
type copyDetector struct {
	// names holds the last components of files' paths, and the names of directories with a trailing slash.
	names       map[string]bool
	filesByLine sampleIndex
	// absentPaths are the entries with files that an earlier scan found absent, in ascending order.
	absentPaths []string
}

// addNames adds the name of entry if the former rules ignored it at any depth, and the names of the files that left withheldPath with it.
// A near copy of a tracked file is left out if a tracked file of its name is missing. Either can have moved, so the content decides.
func (w *withheldSet) addNames(names map[string]bool, withheldPath string, entry, current *withheldEntry) error {
	name := path.Base(withheldPath)
	switch {
	case entry.isTypeUnknown:
		names[name], names[name+"/"] = true, true
	case entry.isNameIgnored && entry.isDirectory:
		names[name+"/"] = true
	case entry.isNameIgnored:
		for _, file := range entry.files {
			names[name+file.suffix] = true
		}
	case current.isAbsent || current.identity != entry.identity:
		missing, err := w.loadMissingFiles()
		if err != nil {
			return err
		}
		// A copy of the whole checkout changes every identity, but leaves each file at its path.
		currentHashes := map[string]client.Hash{}
		for _, file := range current.files {
			currentHashes[file.suffix] = file.sha256
		}
		for _, file := range entry.files {
			hasLeft := current.isAbsent || currentHashes[file.suffix] != file.sha256
			if hasLeft && (!file.hasUniqueLines || missing.byName[path.Base(name+file.suffix)] == "") {
				names[name+file.suffix] = true
			}
		}
	}
	return nil
}

// addContents leaves out the content of the records, which is published already.
func (d *copyDetector) addContents(files []withheldFile, storedHashes map[client.Hash]bool) {
	isAdded := map[client.Hash]bool{}
	for index, file := range files {
		if storedHashes[file.sha256] || isAdded[file.sha256] {
			continue
		}
		isAdded[file.sha256] = true
		d.filesByLine.addFile(&files[index])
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

// matchesContent reports whether local is similar to a file of index, and has one of its lines that are not published.
// So a tracked file that has moved, or a license header, does not match.
func (w *withheldSet) matchesContent(index sampleIndex, local *localFile) (bool, error) {
	var sharedLines []uint64
	for _, file := range index.findSimilarFiles(sampleLines(local.content)) {
		lines := file.uniqueLines
		if !file.hasUniqueLines {
			lines = file.sample
		}
		if file.sha256 == local.sha256 || !file.hasUniqueLines && len(lines) == maxSampledLines {
			return true, nil
		}
		for hash := range hashLines(local.content) {
			if lines.containsLine(hash) {
				sharedLines = append(sharedLines, hash)
			}
		}
	}
	return w.hasUnpublishedLine(sharedLines)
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
	if paths := index.absentPaths; len(paths) > 0 {
		return fmt.Errorf("%w; the absent withheld paths %q count until they are ignored again",
			refusal, paths[:min(len(paths), maxAdvisedPaths)])
	}
	return refusal
}
