package statuspage

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/civet-labs/cutlog/internal/access/reader"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/linediff"
	"github.com/civet-labs/cutlog/internal/tools/diff/patch"
)

// These bound what one click makes the gateway read and the browser draw. The patches of a page share its lines and bytes equally.
const (
	pageFileCount       = 20
	maxPatchedFileBytes = 512 << 10
	maxPageLineCount    = 5000
	maxPageBytes        = 1 << 20
	// contentTimeout is below reviewTimeout, so that one unavailable file does not fail the page.
	contentTimeout = 10 * time.Second
)

type changeDetail struct {
	changeSummary
	Files []fileDetail `json:"files"`
	// NextOffset is the index of the first file of the next page, or 0 on the last page.
	NextOffset int `json:"next_offset"`
}

type fileDetail struct {
	change.JSONPath
	Base *change.Entry `json:"base"`
	// LacksBase is set if the operation names a base that no retained version has.
	LacksBase bool             `json:"lacks_base"`
	Conflict  *change.Conflict `json:"conflict"`
	Saved     *side            `json:"saved"`
	// Winner is what the tree held instead of Base, if the change lost for that reason.
	Winner *side `json:"winner"`
	// HasSoleWinner means that the change which Conflict names made the whole difference between Base and Winner.
	HasSoleWinner bool `json:"has_sole_winner"`
	// isBaseExpired means that a collection has removed the base, so that the sides have no patch.
	isBaseExpired bool
}

// side is one version of a file, compared with the base. A nil Entry is an absent file.
type side struct {
	Entry *change.Entry `json:"entry"`
	Patch []byte        `json:"patch_base64"`
	// Note or Error says why Patch is empty or incomplete.
	Note  string          `json:"note"`
	Error *apierror.Error `json:"error"`
}

func parseNumber(name, text string) (uint64, error) {
	number, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, apierror.New(apierror.InvalidArgument, "%s is %.32q, expected a number", name, text)
	}
	return number, nil
}

// describeChange returns the file that the parameter path names, or else a page of files that starts at the parameter offset.
func (p *page) describeChange(ctx context.Context, query url.Values) (detail changeDetail, err error) {
	position, err := parseNumber("position", query.Get("position"))
	if err != nil {
		return detail, err
	}
	offset, err := parseNumber("offset", cmp.Or(query.Get("offset"), "0"))
	if err != nil {
		return detail, err
	}
	published, err := p.reader.GetChange(ctx, position)
	if err != nil {
		return detail, err
	}
	detail.changeSummary = summarizeChange(published, reader.HistoryFilter{})
	writes := listWrites(published)
	if path := query.Get("path"); path != "" {
		writes = slices.DeleteFunc(writes, func(write change.Operation) bool { return write.Path != path })
	}
	if writes = writes[min(offset, uint64(len(writes))):]; len(writes) > pageFileCount {
		writes, detail.NextOffset = writes[:pageFileCount], int(offset)+pageFileCount
	}
	if len(writes) == 0 {
		return detail, nil
	}
	if detail.Files, err = p.describeFiles(ctx, published, writes); err != nil {
		return detail, err
	}
	for index, write := range writes {
		detail.Files[index].LacksBase = detail.Files[index].Base == nil && namesBase(write)
	}
	p.addPatches(ctx, detail.Files)
	return detail, nil
}

func namesBase(write change.Operation) bool { return write.BaseVersion != 0 || write.BaseSequence != 0 }

// describeFiles returns the entries of writes, which are operations of published.
func (p *page) describeFiles(ctx context.Context, published *change.Published, writes []change.Operation) ([]fileDetail, error) {
	paths := make([]string, len(writes))
	for index, write := range writes {
		paths[index] = write.Path
	}
	current, err := p.reader.StatFiles(ctx, published.Position, paths)
	if err != nil {
		return nil, err
	}
	var files []fileDetail
	if published.Status == change.StatusApplied {
		bases, err := p.reader.StatFiles(ctx, published.Position-1, paths)
		isOldest := errors.Is(err, apierror.PositionExpired)
		if isOldest {
			bases, err = make([]change.Entry, len(paths)), nil
		}
		for index, base := range bases {
			saved := &side{Entry: omitAbsent(current[index])}
			files = append(files, fileDetail{
				JSONPath: change.NewJSONPath(paths[index]), Base: omitAbsent(base), Saved: saved, isBaseExpired: isOldest && namesBase(writes[index]),
			})
		}
		return files, err
	}
	subset := *published
	subset.Operations = writes
	for difference, err := range p.reader.ListChangeDifferences(ctx, &subset) {
		if err != nil {
			return nil, err
		}
		file := fileDetail{JSONPath: change.NewJSONPath(difference.Path), Base: difference.Old, Saved: &side{Entry: difference.New}}
		file.isBaseExpired = difference.IsOldExpired
		for _, put := range published.ListPuts() {
			if put.Path == difference.Path {
				difference.New.Locator = put.Locator // its offset depends on the operations that subset omits
			}
		}
		for _, conflict := range published.Conflicts {
			if conflict.Path == difference.Path && (conflict.Reason == change.VersionMismatch || conflict.Reason == change.ModeMismatch) {
				file.Conflict, file.Winner = &conflict, &side{Entry: omitAbsent(current[len(files)])}
				file.HasSoleWinner = p.isSoleWinner(ctx, &file)
			}
		}
		files = append(files, file)
	}
	return files, nil
}

// isSoleWinner is false if that is unknown.
func (p *page) isSoleWinner(ctx context.Context, file *fileDetail) bool {
	position := file.Conflict.Position
	if position == 0 || file.Winner.Entry != nil && file.Winner.Entry.Version != position {
		return false
	}
	replaced, err := p.reader.StatFiles(ctx, position-1, []string{file.Conflict.Path})
	return err == nil && replaced[0].Version == cmp.Or(file.Base, new(change.Entry)).Version
}

func omitAbsent(entry change.Entry) *change.Entry {
	if entry.Version == 0 {
		return nil
	}
	return &entry
}

func (p *page) addPatches(ctx context.Context, files []fileDetail) {
	ctx, cancel := context.WithTimeout(ctx, contentTimeout)
	defer cancel()
	bases := map[*side]*change.Entry{}
	for _, file := range files {
		for _, target := range []*side{file.Saved, file.Winner} {
			if target != nil && file.isBaseExpired {
				target.Note = "There is no patch, because the base was collected."
			} else if target != nil {
				bases[target] = file.Base
			}
		}
	}
	var group sync.WaitGroup
	for target, base := range bases {
		group.Go(func() {
			hunks, note, err := p.formatHunks(ctx, base, target.Entry)
			if err != nil {
				target.Error = apierror.From(err)
			}
			target.Patch, target.Note = truncateLines(hunks, maxPageLineCount/len(bases), maxPageBytes/len(bases)), note
			if len(target.Patch) < len(hunks) {
				target.Note = "The patch is truncated. Select the file's name for more, or run cutlog show."
			}
		})
	}
	group.Wait()
}

// formatHunks returns the patch of `cutlog show` without its header, or a note that says why there is none.
func (p *page) formatHunks(ctx context.Context, base, entry *change.Entry) (hunks []byte, note string, err error) {
	var versions [2]patch.Version
	for index, source := range []*change.Entry{base, entry} {
		if source == nil {
			continue
		}
		if source.Size > maxPatchedFileBytes {
			return nil, "The file is too large to compare here.", nil
		}
		content, err := p.reader.ReadContent(ctx, *source)
		if source == base && errors.Is(err, apierror.ContentRedacted) {
			return nil, "There is no patch, because the base was redacted.", nil
		} else if err != nil {
			return nil, "", err
		}
		if linediff.IsBinary(content) {
			return nil, "The file is binary.", nil
		}
		versions[index] = patch.Version{Mode: source.Mode, Content: content}
	}
	text, err := patch.FormatFile(ctx, "file", versions[0], versions[1], false)
	if start := bytes.Index(text, []byte("\n@@ ")); start >= 0 {
		return text[start+1:], "", err
	}
	return nil, "No line differs.", err
}

func truncateLines(text []byte, maxLineCount, maxBytes int) []byte {
	length := 0
	for line := range bytes.Lines(text) {
		if maxLineCount--; maxLineCount >= 0 {
			length += len(line)
		}
	}
	return text[:min(length, maxBytes)]
}
