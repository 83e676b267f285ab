// Package contenttest generates edits of real source files.
package contenttest

import (
	"bytes"
	"go/build"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// LoadSourceFiles returns up to count hand-written Go files of 40 to 70 KB from
// the standard library's source.
func LoadSourceFiles(t testing.TB, count int) (files [][]byte) {
	err := filepath.WalkDir(filepath.Join(build.Default.GOROOT, "src")+"/", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.Contains(path, "testdata") {
			return err
		}
		info, err := entry.Info()
		if err != nil || info.Size() < 40_000 || info.Size() > 70_000 {
			return err
		}
		data, err := os.ReadFile(path)
		if !bytes.Contains(data, []byte("DO NOT EDIT")) {
			files = append(files, data)
		}
		if len(files) == count {
			return fs.SkipAll
		}
		return err
	})
	require.NoError(t, err)
	require.Len(t, files, count)
	return files
}

// selectLines returns a random range of whole lines, of about length bytes.
func selectLines(random *rand.Rand, data []byte, length int) (start, end int) {
	start = bytes.LastIndexByte(data[:random.IntN(len(data))], '\n') + 1
	end = min(start+length, len(data))
	return start, end + bytes.IndexByte(data[end:], '\n') + 1
}

// GenerateVersions returns, for each file, editCount+1 successive versions. An
// edit replaces one to four ranges with about 1 KB, in all, of lines of the next file.
func GenerateVersions(files [][]byte, editCount int) [][][]byte {
	random := rand.New(rand.NewPCG(1, 2))
	histories := make([][][]byte, len(files))
	for index, data := range files {
		histories[index] = [][]byte{data}
		for range editCount {
			hunkCount := 1 + random.IntN(4)
			for range hunkCount {
				donor := files[(index+1+random.IntN(min(8, len(files)-1)))%len(files)]
				donorStart, donorEnd := selectLines(random, donor, int(random.ExpFloat64()*1000)/hunkCount)
				start, end := selectLines(random, data, int(random.ExpFloat64()*1000)/hunkCount)
				data = slices.Concat(data[:start], donor[donorStart:donorEnd], data[end:])
			}
			histories[index] = append(histories[index], data)
		}
	}
	return histories
}
