package syncs

import (
	"archive/tar"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/gittest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// requireRebuilds extracts archives of several positions into one directory. script extracts
// standard input, builds, and prints the value, which has the same size at each position.
func requireRebuilds(t *testing.T, script string, generateFiles func(value int) tree) {
	f, directory := startFixture(t), t.TempDir()
	longPath, longLink := strings.Repeat("é", 100)+"/file", "symlink:"+strings.Repeat("t", 200)
	for position := 1; position <= 2; position++ {
		files := generateFiles(position)
		files[longPath] = longLink
		f.SaveFiles("agent", files)
	}
	for index, position := range []string{"1", "2", "1", "2"} {
		var archive string
		if index < 2 {
			archive = f.Run("archive", "--at", position)
		} else {
			_, archive = f.SendToGateway(http.MethodGet, "/v1/archive?at="+position, "")
		}
		command := exec.Command("sh", "-e", "-c", script)
		command.Dir, command.Stdin, command.Env = directory, strings.NewReader(archive), append(os.Environ(), "PYTHONDONTWRITEBYTECODE=")
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
		require.Equal(t, position+"\n", string(output))
	}
	require.Equal(t, longLink, gittest.ReadTree(t, directory)[longPath])
}

func TestExtractedArchiveMakesMakeRebuild(t *testing.T) {
	testcluster.FindProgram(t, "tar")
	testcluster.FindProgram(t, "make")
	requireRebuilds(t, "tar -x; make -s; cat output", func(value int) tree {
		return tree{"Makefile": "output: input\n\tcp input output\n", "input": fmt.Sprintln(value)}
	})
}

func TestExtractedArchiveMakesPythonRecompile(t *testing.T) {
	testcluster.FindProgram(t, "python3")
	script := `python3 -W ignore -c 'import sys, tarfile; tarfile.open(fileobj=sys.stdin.buffer, mode="r|").extractall()'
		python3 -c 'import module'`
	requireRebuilds(t, script, func(value int) tree { return tree{"module.py": fmt.Sprintf("print(%d)\n", value)} })
}

func TestArchivesWithAFixedTimeAreEqual(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("agent", tree{"a": "1"})
	expected := f.Run("archive", "--mtime", "946684800")
	_, whole := f.SendToGateway(http.MethodGet, "/v1/archive?mtime=946684800", "")
	_, named := f.SendToGateway(http.MethodPost, "/v1/archive?mtime=946684800", `{"paths":["a"]}`)
	require.Equal(t, []string{expected, expected}, []string{whole, named})
	header, err := tar.NewReader(strings.NewReader(expected)).Next()
	require.NoError(t, err)
	require.EqualValues(t, 946684800, header.ModTime.Unix())
	status, _ := f.SendToGateway(http.MethodGet, "/v1/archive?mtime=yesterday", "")
	require.Equal(t, http.StatusBadRequest, status)
}
