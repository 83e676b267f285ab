package indexer_test

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/indexquery"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestStallingMemberShedsReadsUntilItRecovers(t *testing.T) {
	t.Parallel()
	const idleMetric, readerCount = "cutlog_indexer_shed_reads_percent 0", 128
	f := startFixture(t)
	f.save(makeCreation("file"))
	stalling := f.indexers[0]
	member := indexquery.NewNodeClient(f.dialer, stalling.GetID())
	ctx, stopReaders := context.WithCancel(f.ctx)
	var readers sync.WaitGroup
	defer readers.Wait()
	defer stopReaders()
	for range readerCount {
		readers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
				_, _, _ = member.ReadFiles(ctx, protocol.PositionSelector{Mode: protocol.AtLatest}, []protocol.FileQuery{{Path: "file"}}, true)
			}
		})
	}
	testcluster.WaitUntil(t, func() error {
		stalling.Pause()
		time.Sleep(300 * time.Millisecond)
		stalling.Resume()
		metrics, err := fetchMetrics(stalling)
		if err == nil && strings.Contains(metrics, idleMetric+"\n") {
			return errors.New("the indexer sheds no reads")
		}
		return err
	})
	stopReaders()
	f.waitForMetric(stalling, idleMetric)
}
