package indexer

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

// undecodableFileName is described in docs/formats/slots.md.
const undecodableFileName = "undecodable-v1"

type undecodableList struct {
	// historyID keeps the list out of a restored history, in which a version may be another change.
	historyID string
	files     []undecodableFile
}

type undecodableFile struct {
	version protocol.VerifyContent
	problem string
}

func (l *undecodableList) Code(c *codec.Coder) {
	c.String(&l.historyID)
	codec.Slice(c, &l.files, func(c *codec.Coder, file *undecodableFile) {
		file.version.Code(c)
		c.String(&file.problem)
	})
}

func saveUndecodableFiles(environment *node.Environment, problems map[protocol.VerifyContent]string) error {
	list := undecodableList{historyID: environment.Views.Get().HistoryID}
	for version, problem := range problems {
		list.files = append(list.files, undecodableFile{version, problem})
	}
	data := codec.Append(nil, &list)
	data = binary.LittleEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
	return disk.ReplaceFile(environment.FS, filepath.Join(environment.DataDirectory, undecodableFileName), data)
}

// loadUndecodableFiles returns an empty map with an error.
func loadUndecodableFiles(environment *node.Environment) (map[protocol.VerifyContent]string, error) {
	problems, path := map[protocol.VerifyContent]string{}, filepath.Join(environment.DataDirectory, undecodableFileName)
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
	if err := codec.Decode(data[:end], &list); err != nil || list.historyID != environment.Views.Get().HistoryID {
		return problems, err
	}
	for _, file := range list.files {
		problems[file.version] = file.problem
	}
	return problems, nil
}
