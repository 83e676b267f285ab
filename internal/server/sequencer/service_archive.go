package sequencer

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/civet-labs/cutlog/internal/platform/disk"
	"github.com/civet-labs/cutlog/internal/server/archive"
	"github.com/civet-labs/cutlog/internal/server/sequencer/controller"
)

// readLimits returns the limits that the environment sets.
func readLimits() (limits controller.Limits, _ error) {
	for variable, interval := range map[string]*time.Duration{
		"CUTLOG_CHECKPOINT_INTERVAL": &limits.CheckpointInterval, "CUTLOG_RESTORE_POINT_INTERVAL": &limits.RestorePointInterval,
	} {
		if text := os.Getenv(variable); text != "" {
			if *interval, _ = time.ParseDuration(text); *interval < time.Millisecond { // an error gives 0
				return limits, fmt.Errorf("%s is %q, expected a positive duration such as 20s", variable, text)
			}
		}
	}
	return limits, nil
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
