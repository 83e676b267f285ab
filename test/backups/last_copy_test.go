package backups

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/platform/bucket"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func generateContent(index int) []byte {
	content := make([]byte, 256<<10)
	_, _ = rand.NewChaCha8([32]byte{byte(index), byte(index >> 8)}).Read(content) // never fails
	return content
}

func TestFullDisksKeepTheLastCopyOfALostObject(t *testing.T) {
	t.Parallel()
	var refusesUploads atomic.Bool
	address := startRefusingS3(t, func(request *http.Request) bool {
		return refusesUploads.Load() && request.Method == http.MethodPut && strings.Contains(request.URL.Path, "/packs/")
	})
	f := &fixture{t: t, Cluster: testcluster.Start(t, "--archive", address, "--sequencers", "1", "--disk-limit", "64MiB")}
	ctx := testcluster.NewContext(t)
	agent, err := f.Dial().OpenAgent(ctx, "agent")
	require.NoError(t, err)
	newChange := func(index int) client.Change {
		return client.Change{Files: []client.Operation{client.Put(fmt.Sprint(index), generateContent(index), client.BaseVersion(0))}}
	}
	const coveredCount = 32
	for index := range coveredCount {
		_, err := agent.Save(ctx, newChange(index))
		require.NoError(t, err)
	}
	f.Run("backup")

	refusesUploads.Store(true)
	objects, err := bucket.Open(address)
	require.NoError(t, err)
	for object, err := range objects.List(ctx, "packs/") {
		if require.NoError(t, err); object.Size > 256<<10 {
			require.NoError(t, objects.Delete(ctx, object.Key))
		}
	}
	f.runFailingCommand("backup", "--verify")
	f.WaitForProblem("nothing is trimmed until it is rebuilt")
	listLogFiles := func() []string {
		paths, err := filepath.Glob(filepath.Join(f.Directory, "logserver-?", "log", "*.log"))
		require.NoError(t, err)
		return paths
	}
	coveredFiles, index := listLogFiles(), coveredCount
	require.NotEmpty(t, coveredFiles)
	testcluster.WaitUntil(t, func() error {
		if _, err := agent.Submit(newChange(index)); err == nil {
			index++
		} else if require.ErrorIs(t, err, apierror.Overloaded); strings.Contains(err.Error(), "full: ") {
			return nil
		}
		return errors.New("the disks are not full")
	})
	require.Subset(t, listLogFiles(), coveredFiles)

	refusesUploads.Store(false)
	f.Run("backup")
	f.KillAll()
	restored := testcluster.Restore(t, address, "--sequencers", "1").Dial()
	for index := range coveredCount {
		file, err := restored.ReadFile(testcluster.NewContext(t), fmt.Sprint(index))
		require.NoError(t, err)
		require.True(t, string(generateContent(index)) == string(file.Content))
	}
}
