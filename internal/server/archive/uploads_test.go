package archive

import (
	"context"
	"errors"
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/checkpoint"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// runJobs runs jobs one after the other. Each uploads a file, and then returns handlerError.
func (a *testArchive) runJobs(handlerError error, jobs ...protocol.ArchiveJob) (results []*protocol.ArchiveResult) {
	handle := func(ctx context.Context, job Job, result *protocol.ArchiveResult) error {
		file, err := job.Store.WriteFile(ctx, job.Attempt, writeRandomBytes(10))
		result.Edit.Added = []checkpoint.Entry{{File: file}}
		return errors.Join(err, handlerError)
	}
	sender := make(resultSender, 2)
	runner := JobRunner{Tracker: NewTracker(cluster.NewViewHolder(a.view), a.memory.Open), Sender: sender, Handle: handle}
	defer runner.Close()
	for _, job := range jobs {
		runner.HandleJob(0, &job)
		results = append(results, <-sender)
	}
	return results
}

func (a *testArchive) makeJob(attempt uint64) protocol.ArchiveJob {
	return protocol.ArchiveJob{JobID: protocol.JobID{Attempt: attempt, Kind: protocol.SlotJob}, Previous: a.catalog.Checkpoint}
}

func (a *testArchive) hasUpload(result *protocol.ArchiveResult) bool {
	return a.memory.GetObjects()[getObjectKey(result.Edit.Added[0].File.Pack, 0)] != nil
}

func TestFailedJobLeavesNoObject(t *testing.T) {
	a := newTestArchive(t)
	a.addCheckpoint(100)
	expected := maps.Clone(a.memory.GetObjects())
	require.Equal(t, "a shard is down", a.runJobs(errors.New("a shard is down"), a.makeJob(2), a.makeJob(2))[1].Failure)
	require.Equal(t, expected, a.memory.GetObjects())
}

func TestJobKeepsItsUploadsAfterAMaintenanceError(t *testing.T) {
	a := newTestArchive(t)
	a.addCheckpoint(100)
	result := a.runJobs(MaintenanceError{errors.New("a table is corrupt")}, a.makeJob(2))[0]
	require.True(t, result.IsDone)
	require.Equal(t, "a table is corrupt", result.MaintenanceFailure)
	require.True(t, a.hasUpload(result))
}

func TestOnlyUploadsOfAnAbandonedAttemptAreDeleted(t *testing.T) {
	a := newTestArchive(t)
	a.addCheckpoint(100)
	afterCommit, rebuild := a.makeJob(3), a.makeJob(3)
	afterCommit.Previous.Number, rebuild.IsRebuild = 2, true
	require.False(t, a.hasUpload(a.runJobs(nil, a.makeJob(2), a.makeJob(3))[0]))
	require.True(t, a.hasUpload(a.runJobs(nil, a.makeJob(2), afterCommit)[0]))
	require.True(t, a.hasUpload(a.runJobs(nil, a.makeJob(2), rebuild)[0]))
}

func TestJobWritesNothingToAnUnmountedArchive(t *testing.T) {
	a := newTestArchive(t)
	require.Contains(t, a.runJobs(nil, a.makeJob(1))[0].Failure, "mount the same file system")
	require.Empty(t, a.memory.GetObjects())
}
