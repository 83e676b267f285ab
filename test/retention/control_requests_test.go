package retention

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/civet-labs/cutlog/internal/rpc/control"
)

func TestRemovalsWorkAfterMoreTagWritesThanRetainedResults(t *testing.T) {
	const writerCount, writesPerWriter = 64, 65
	f := startFixture(t, "--sequencers", "1")
	f.saveSmallHistory()
	sequencers := control.NewClient(f.Connect(""))
	var writers errgroup.Group
	for index := range writerCount {
		writers.Go(func() (err error) {
			for count := 0; count < writesPerWriter && err == nil; count++ {
				err = sequencers.PutTag(f.ctx, fmt.Sprint("build-", index), 7)
			}
			return err
		})
	}
	require.NoError(t, writers.Wait())
	f.Run("redact", "file", "--from", "2", "--to", "2", "--force")
	f.Run("gc", "--before", "5", "--force")
	require.Regexp(t, `(?s)^retention: 7d\noldest position: 5\n.*redacted: "file"`, f.Run("retention", "set", "7d"))
}
