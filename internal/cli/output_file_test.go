package cli

import (
	"archive/tar"
	"bytes"
	"cmp"
	"errors"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOutputToAFIFOWaitsForItsReader(t *testing.T) {
	path := filepath.Join(t.TempDir(), "fifo")
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	result := make(chan error, 1)
	go func() {
		result <- writeOutputFile(path, func(output io.Writer) error {
			_, err := io.WriteString(output, "content")
			return err
		})
	}()
	select {
	case err := <-result:
		require.Fail(t, "the write ended without a reader", "error: %v", err)
	case <-time.After(200 * time.Millisecond):
	}
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "content", string(content))
	require.NoError(t, <-result)
}

// observedFile calls observe after each modification, when a kill could end the command.
type observedFile struct {
	*os.File
	observe func()
}

func (f observedFile) WriteAt(data []byte, offset int64) (int, error) {
	defer f.observe()
	return f.File.WriteAt(data, offset)
}

func (f observedFile) Truncate(size int64) error {
	defer f.observe()
	return f.File.Truncate(size)
}

func TestPartlyReplacedOutputIsNoValidArchive(t *testing.T) {
	const blockCount = 200
	buildArchive := func(size int, filler string) []byte {
		var archive bytes.Buffer
		writer := tar.NewWriter(&archive)
		require.NoError(t, writer.WriteHeader(&tar.Header{Name: "file", Size: int64(size)}))
		_, err := writer.Write(bytes.Repeat([]byte(filler), size))
		require.NoError(t, cmp.Or(err, writer.Close()))
		return archive.Bytes()
	}
	createFile := func(content []byte) *os.File {
		file, err := os.CreateTemp(t.TempDir(), "")
		require.NoError(t, err)
		t.Cleanup(func() { file.Close() })
		_, err = file.Write(content)
		require.NoError(t, err)
		return file
	}
	previous := buildArchive(blockCount*tarBlockBytes, "a")
	for _, nextBlockCount := range []int{0, blockCount / 2, blockCount, 2 * blockCount} {
		next, output := buildArchive(nextBlockCount*tarBlockBytes, "b"), createFile(previous)
		var content []byte
		observe := func() {
			var err error
			content, err = os.ReadFile(output.Name())
			require.NoError(t, err)
			_, err = tar.NewReader(bytes.NewReader(content)).Next()
			isComplete := bytes.HasPrefix(content, previous) || bytes.Equal(content, next)
			require.True(t, isComplete || errors.Is(err, tar.ErrHeader), "%d blocks", nextBlockCount)
		}
		require.NoError(t, moveContent(observedFile{output, observe}, int64(len(previous)), createFile(next), int64(len(next))))
		require.Equal(t, next, content)
	}
}
