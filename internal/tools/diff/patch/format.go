// Package patch prints differences in git's patch format, which `git apply` accepts.
package patch

import (
	"bytes"
	"context"
	"fmt"
	"strings"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/gitrules"
	"github.com/civet-labs/cutlog/internal/model/linediff"
	"github.com/civet-labs/cutlog/internal/tools/git/gitformat"
)

const contextLineCount = 3

// Version is one side of a file's patch. The zero Version is an absent file.
type Version struct {
	Mode    change.Mode
	Content []byte
}

func (v Version) isRegular() bool { return change.IsRegularMode(v.Mode) }

// computeObjectID returns the side's id. A binary patch does not apply without it.
func (v Version) computeObjectID(format gitformat.ObjectFormat) string {
	switch {
	case v.Mode == 0:
		return strings.Repeat("0", int(format))
	case v.Mode == change.ModeSubmodule && gitrules.IsObjectID(string(v.Content)):
		return string(v.Content)
	}
	return format.ComputeObjectID("blob", v.Content)
}

func (v Version) splitLines() []string {
	if v.Mode == change.ModeSubmodule {
		return linediff.SplitLines(fmt.Appendf(nil, "Subproject commit %s\n", v.Content))
	}
	return linediff.SplitLines(v.Content)
}

// FormatFile returns the patch of one file. It is empty if the versions are equal. It fails only if ctx ends.
// With hasSHA256IDs, a binary patch has a second index line, which git accepts and libgit2 refuses.
func FormatFile(ctx context.Context, path string, oldVersion, newVersion Version, hasSHA256IDs bool) ([]byte, error) {
	isSameContent := bytes.Equal(oldVersion.Content, newVersion.Content)
	if oldVersion.Mode == newVersion.Mode && isSameContent {
		return nil, nil
	}
	existsOnBothSides := oldVersion.Mode != 0 && newVersion.Mode != 0
	if existsOnBothSides && oldVersion.Mode != newVersion.Mode && (!oldVersion.isRegular() || !newVersion.isRegular()) {
		// Git expresses a change of type as a deletion and a creation.
		deletion, err := FormatFile(ctx, path, oldVersion, Version{}, hasSHA256IDs)
		if err != nil {
			return nil, err
		}
		creation, err := FormatFile(ctx, path, Version{}, newVersion, hasSHA256IDs)
		return append(deletion, creation...), err
	}

	var output bytes.Buffer
	oldName, newName := gitformat.QuotePath("a/"+path), gitformat.QuotePath("b/"+path)
	oldMode, newMode := gitformat.FormatMode(oldVersion.Mode), gitformat.FormatMode(newVersion.Mode)
	fmt.Fprintf(&output, "diff --git %s %s\n", oldName, newName)
	indexSuffix := ""
	switch {
	case oldVersion.Mode == 0:
		oldName = "/dev/null"
		fmt.Fprintf(&output, "new file mode %s\n", newMode)
	case newVersion.Mode == 0:
		newName = "/dev/null"
		fmt.Fprintf(&output, "deleted file mode %s\n", oldMode)
	case oldMode != newMode:
		fmt.Fprintf(&output, "old mode %s\nnew mode %s\n", oldMode, newMode)
	default:
		indexSuffix = " " + newMode
	}
	writeIndexLine := func(format gitformat.ObjectFormat) {
		fmt.Fprintf(&output, "index %s..%s%s\n", oldVersion.computeObjectID(format), newVersion.computeObjectID(format), indexSuffix)
	}
	if !existsOnBothSides || !isSameContent {
		writeIndexLine(gitformat.SHA1)
	}
	switch {
	case isSameContent:
	case linediff.IsBinary(oldVersion.Content) || linediff.IsBinary(newVersion.Content):
		// Git checks the ids of a binary patch. It takes the last index line whose ids are not too long for its object format.
		if hasSHA256IDs {
			writeIndexLine(gitformat.SHA256)
		}
		writeBinaryPatch(&output, oldVersion.Content, newVersion.Content)
	default:
		fmt.Fprintf(&output, "--- %s\n+++ %s\n", terminateName(oldName), terminateName(newName))
		oldLines, newLines := oldVersion.splitLines(), newVersion.splitLines()
		edits, err := linediff.ComputeEditsContext(ctx, oldLines, newLines)
		if err != nil {
			return nil, err
		}
		writeHunks(&output, oldLines, newLines, edits)
	}
	return output.Bytes(), nil
}

// terminateName adds the tab that tells patch programs where a name with spaces ends.
func terminateName(name string) string {
	if strings.Contains(name, " ") {
		return name + "\t"
	}
	return name
}

func writeHunks(output *bytes.Buffer, oldLines, newLines []string, edits []linediff.Edit) {
	for len(edits) > 0 {
		count := 1
		for count < len(edits) && edits[count].OldStart-edits[count-1].OldEnd <= 2*contextLineCount {
			count++
		}
		first, last := edits[0], edits[count-1]
		leading, trailing := min(contextLineCount, first.OldStart), min(contextLineCount, len(oldLines)-last.OldEnd)
		fmt.Fprintf(output, "@@ -%s +%s @@\n",
			formatRange(first.OldStart-leading, last.OldEnd+trailing), formatRange(first.NewStart-leading, last.NewEnd+trailing))
		oldIndex := first.OldStart - leading
		for _, edit := range edits[:count] {
			writeLines(output, ' ', oldLines[oldIndex:edit.OldStart])
			writeLines(output, '-', oldLines[edit.OldStart:edit.OldEnd])
			writeLines(output, '+', newLines[edit.NewStart:edit.NewEnd])
			oldIndex = edit.OldEnd
		}
		writeLines(output, ' ', oldLines[oldIndex:oldIndex+trailing])
		edits = edits[count:]
	}
}

func formatRange(start, end int) string {
	switch end - start {
	case 0:
		return fmt.Sprintf("%d,0", start)
	case 1:
		return fmt.Sprint(start + 1)
	default:
		return fmt.Sprintf("%d,%d", start+1, end-start)
	}
}

func writeLines(output *bytes.Buffer, marker byte, lines []string) {
	for _, line := range lines {
		output.WriteByte(marker)
		output.WriteString(line)
		if !strings.HasSuffix(line, "\n") {
			output.WriteString("\n\\ No newline at end of file\n")
		}
	}
}
