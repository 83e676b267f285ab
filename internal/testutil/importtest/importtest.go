// Package importtest runs imports in the test's process, to act between their changes.
// It is separate from campaigntest, which the tests of gitimport's dependencies use.
package importtest

import (
	"context"

	"github.com/civet-labs/cutlog/internal/rpc/control"
	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
	"github.com/civet-labs/cutlog/internal/tools/git/gitimport"
)

// InterruptImport runs an import with one job, and ends it after its first change.
func InterruptImport(f *campaigntest.Fixture, options gitimport.Options) error {
	ctx, cancel := context.WithCancel(testcluster.NewContext(f.T))
	defer cancel()
	store, head := f.Dial(), f.GetHead()
	options.JobCount, options.MarkProgress = 1, func() {}
	options.ReportProgress = func(gitimport.Progress) {
		if f.GetHead() > head {
			cancel()
			store.Abort()
		}
	}
	_, err := gitimport.Import(ctx, store, control.NewClient(f.Connect("")), options)
	return err
}

// ImportWithSaves calls save before each of the first saveCount changes of an import, once that change is planned.
func ImportWithSaves(f *campaigntest.GitFixture, saveCount int, save func(index int)) error {
	var index int
	options := gitimport.Options{Source: f.Repository, JobCount: 1, MarkProgress: func() {}}
	options.ReportProgress = func(progress gitimport.Progress) {
		if progress.DoneFileCount == 0 && index < saveCount {
			index++
			save(index)
		}
	}
	_, err := gitimport.Import(testcluster.NewContext(f.T), f.Store, control.NewClient(f.Connect("")), options)
	return err
}
