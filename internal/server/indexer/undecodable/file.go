package undecodable

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/platform/disk"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/node"
)

// undecodableFileName is described in the package comment.
const undecodableFileName = "undecodable-v1"

// Problems describes each version that does not decode.
type Problems map[protocol.VerifyContent]string

// AddFiles adds the unknown ones of files while p has fewer than maxCount.
func (p Problems) AddFiles(files []protocol.UndecodableFile, maxCount int) {
	for _, file := range files {
		if _, isKnown := p[file.Version]; !isKnown && len(p) < maxCount {
			p[file.Version] = file.Problem
		}
	}
}

// ListFiles returns the entries of p in any order.
func (p Problems) ListFiles() (files []protocol.UndecodableFile) {
	for version, problem := range p {
		files = append(files, protocol.UndecodableFile{Version: version, Problem: problem})
	}
	return files
}

type undecodableList struct {
	// historyID keeps the list out of a restored history, in which a version may be another change.
	historyID string
	files     []protocol.UndecodableFile
}

func (l *undecodableList) Code(c *codec.Coder) {
	c.String(&l.historyID)
	codec.Values(c, &l.files)
}

// SaveProblems replaces the node's list. It only logs a failure, because other nodes have copies.
func SaveProblems(environment *node.Environment, historyID string, problems Problems) {
	list := undecodableList{historyID, problems.ListFiles()}
	data := codec.Append(nil, &list)
	data = binary.LittleEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
	if err := disk.ReplaceFile(environment.FS, filepath.Join(environment.DataDirectory, undecodableFileName), data); err != nil {
		environment.Logger.Warn("cannot save the list of undecodable files", "error", err)
	}
}

// LoadProblems returns the node's list, which is empty if it is unreadable or not of historyID.
func LoadProblems(environment *node.Environment, historyID string) Problems {
	problems, err := loadUndecodableFiles(environment, historyID)
	if err != nil {
		environment.Logger.Warn("cannot load the list of undecodable files; other nodes or their next reads list them again", "error", err)
	}
	return problems
}

// loadUndecodableFiles returns an empty map with an error.
func loadUndecodableFiles(environment *node.Environment, historyID string) (Problems, error) {
	problems, path := Problems{}, filepath.Join(environment.DataDirectory, undecodableFileName)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return problems, nil
	} else if err != nil {
		return problems, err
	}
	end := len(data) - crc32.Size
	if end < 0 || crc32.ChecksumIEEE(data[:end]) != binary.LittleEndian.Uint32(data[end:]) {
		return problems, fmt.Errorf("%s: checksum mismatch", path)
	}
	var list undecodableList
	if err := codec.Decode(data[:end], &list); err != nil || list.historyID != historyID {
		return problems, err
	}
	problems.AddFiles(list.files, len(list.files))
	return problems, nil
}
