package patch

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/tools/git/gitformat"
)

const (
	// maxGraphWidth is the number of plus and minus signs of the file with the most changed lines.
	maxGraphWidth = 40
	// maxPathWidth keeps one long path from widening every line.
	maxPathWidth = 60
)

// FileStatistics summarizes one patch.
type FileStatistics struct {
	change.JSONPath
	AddedCount   int  `json:"added"`
	DeletedCount int  `json:"deleted"`
	IsBinary     bool `json:"binary"`

	quotedPath       string
	oldSize, newSize uint64
}

// CountLines returns the statistics of p.
func (p FilePatch) CountLines() FileStatistics {
	statistics := FileStatistics{JSONPath: change.NewJSONPath(p.Path), quotedPath: gitformat.QuotePath(p.Path)}
	if p.Old != nil {
		statistics.oldSize = p.Old.Size
	}
	if p.New != nil {
		statistics.newSize = p.New.Size
	}
	isInHunk := false
	for line := range bytes.Lines(p.Text) {
		switch {
		case bytes.HasPrefix(line, []byte("@@ ")):
			isInHunk = true
		case bytes.HasPrefix(line, []byte("diff ")): // a change of type has two headers
			isInHunk = false
		case bytes.HasPrefix(line, []byte("GIT binary patch")):
			statistics.IsBinary = true
		case isInHunk && line[0] == '+':
			statistics.AddedCount++
		case isInHunk && line[0] == '-':
			statistics.DeletedCount++
		}
	}
	return statistics
}

// FormatStatistics returns a table like that of `git diff --stat`. It is empty without files.
func FormatStatistics(files []FileStatistics) string {
	if len(files) == 0 {
		return ""
	}
	var pathWidth, maxLineCount, addedCount, deletedCount int
	for _, file := range files {
		pathWidth = max(pathWidth, min(len(file.quotedPath), maxPathWidth))
		maxLineCount = max(maxLineCount, file.AddedCount+file.DeletedCount)
		addedCount += file.AddedCount
		deletedCount += file.DeletedCount
	}
	// formatGraph rounds up, so that any change is visible.
	formatGraph := func(sign string, lineCount int) string {
		scale := max(maxLineCount, maxGraphWidth)
		return strings.Repeat(sign, (lineCount*maxGraphWidth+scale-1)/scale)
	}
	var text strings.Builder
	for _, file := range files {
		summary := fmt.Sprintf("%*d %s%s", len(strconv.Itoa(maxLineCount)), file.AddedCount+file.DeletedCount,
			formatGraph("+", file.AddedCount), formatGraph("-", file.DeletedCount))
		if file.IsBinary {
			summary = fmt.Sprintf("Bin %d -> %d bytes", file.oldSize, file.newSize)
		}
		fmt.Fprintf(&text, " %-*s | %s\n", pathWidth, file.quotedPath, strings.TrimRight(summary, " "))
	}
	fmt.Fprintf(&text, " %s changed, %s(+), %s(-)\n",
		formatCount(len(files), "file"), formatCount(addedCount, "insertion"), formatCount(deletedCount, "deletion"))
	return text.String()
}

func formatCount(count int, noun string) string {
	if count != 1 {
		noun += "s"
	}
	return fmt.Sprint(count, " ", noun)
}
