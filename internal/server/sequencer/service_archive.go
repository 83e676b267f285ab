package sequencer

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/civet-labs/cutlog/internal/platform/disk"
	"github.com/civet-labs/cutlog/internal/server/archive"
)

const checkpointIntervalVariable = "CUTLOG_CHECKPOINT_INTERVAL"

// readCheckpointInterval returns 0 for the default.
func readCheckpointInterval() (time.Duration, error) {
	text := os.Getenv(checkpointIntervalVariable)
	interval, err := time.ParseDuration(text)
	if text != "" && (err != nil || interval <= 0) {
		return 0, fmt.Errorf("%s is %q, expected a positive duration such as 20s", checkpointIntervalVariable, text)
	}
	return interval, nil
}

// startArchiveTask implements sequencing.Config.StartArchiveTask.
func (s *service) startArchiveTask(run func(context.Context, archive.Store) error, finish func(error)) {
	s.archiveTasks.Go(func() {
		store, err := s.environment.Archive.GetStore()
		if err == nil {
			err = run(s.archiveContext, store)
		}
		s.stepMachine(func(time.Duration) { finish(err) })
	})
}

func (s *service) measureSpace() {
	isShort := disk.MeasureBudget(s.environment.FS, s.environment.DataDirectory).ShouldTrim()
	s.stepMachine(func(time.Duration) { s.machine.SetShortOfSpace(isShort) })
}
