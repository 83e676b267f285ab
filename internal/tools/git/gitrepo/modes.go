package gitrepo

import (
	"bytes"
	"context"
	"encoding/hex"
	"regexp"
	"strings"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/tools/git/gitformat"
)

// RegularModePattern matches the octal modes of regular files, including obsolete ones such as 100664.
var RegularModePattern = regexp.MustCompile(`^100[0-7]{3}$`)

// NormalizeMode takes a match of RegularModePattern. Git reads only the owner's execute bit.
func NormalizeMode(octal string) client.Mode {
	if octal[3]&1 == 1 {
		return client.ModeExecutable
	}
	return client.ModeFile
}

// visitEntries calls visit for each entry of each of trees. It parses the objects, because git's commands print normalized modes.
func (s Tree) visitEntries(ctx context.Context, trees []string, visit func(treeIndex int, mode, name, objectID string)) error {
	reader, err := s.OpenObjectReader(ctx)
	if err != nil {
		return err
	}
	defer reader.Close()
	idBytes := len(s.ID) / 2
	return reader.ReadObjects(trees, func(index int, content []byte) {
		// An entry is "MODE NAME\x00RAW_ID".
		for entry, rest, _ := bytes.Cut(content, []byte{0}); len(rest) >= idBytes; entry, rest, _ = bytes.Cut(rest[idBytes:], []byte{0}) {
			mode, name, _ := strings.Cut(string(entry), " ")
			visit(index, mode, name, hex.EncodeToString(rest[:idBytes]))
		}
	})
}

// ListNonstandardModes maps paths to octal modes.
func (s Tree) ListNonstandardModes(ctx context.Context) (map[string]string, error) {
	modes := map[string]string{}
	for trees, prefixes := []string{s.ID + "^{tree}"}, []string{""}; len(trees) > 0; {
		var subtrees, subtreePrefixes []string
		err := s.visitEntries(ctx, trees, func(index int, mode, name, objectID string) {
			if strings.TrimLeft(mode, "0") == "40000" {
				subtrees, subtreePrefixes = append(subtrees, objectID), append(subtreePrefixes, prefixes[index]+name+"/")
			} else if RegularModePattern.MatchString(mode) && mode != gitformat.FormatMode(NormalizeMode(mode)) {
				modes[prefixes[index]+name] = mode
			}
		})
		if err != nil {
			return nil, err
		}
		trees, prefixes = subtrees, subtreePrefixes
	}
	return modes, nil
}

// HasIrregularEntry reports whether a directory that differs from oldTree has a nonstandard mode or an empty subdirectory.
func (s Tree) HasIrregularEntry(ctx context.Context, oldTree string) (isIrregular bool, _ error) {
	changes, err := s.ListDirectoryChanges(ctx, oldTree, s.ID)
	if err != nil {
		return false, err
	}
	trees, emptyTree := []string{s.ID + "^{tree}"}, gitformat.ObjectFormat(len(s.ID)).ComputeObjectID("tree", nil)
	for _, directory := range changes {
		if directory.NewTree != "" {
			trees = append(trees, directory.NewTree)
		}
	}
	err = s.visitEntries(ctx, trees, func(_ int, mode, _, objectID string) {
		_, modeErr := gitformat.ParseMode(mode)
		isIrregular = isIrregular || objectID == emptyTree || modeErr != nil && mode != "40000"
	})
	return isIrregular, err
}
