package disktest

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/mutationtest"
)

// The simulator's stores are in memory, so the rules of the stores on disk are checked by their own fault tests.
var mutants = []struct{ path, original, replacement, failingTest string }{
	{"sequencer/raftstore/disk_log.go", "if len(l.files) > 0 {", "if false {", "TestFrameOfAFailedFlushSurvivesRestartAndReboot"},
	{"sequencer/raftstore/disk_log.go", "cmp.Or(l.checkCurrentFile(), ", "cmp.Or(", "TestLostLogFileStopsTheStorage"},
	{"sequencer/raftstore/disk_log.go", "previous := *current", "previous := logFile{}", "TestLostLogFileStopsTheStorage"},
	{"sequencer/raftstore/disk_storage.go", "isFileCheckDue.Store(true)", "isFileCheckDue.Store(false)",
		"TestChangedDirectoryStopsTheStorage"},
	{"sequencer/raftstore/disk_open.go", "if markerError != nil {", "if markerError != nil || true {", "TestReadErrorIsDamageOnlyIfItRepeats"},
	{"logserver/logstore/appender.go", "if a.output == nil {\n\t\treturn nil", "if true {\n\t\treturn nil",
		"TestBatchIsWrittenAgainIfItsFileIsDeletedDuringTheFlush"},
	{"logserver/logstore/appender.go", "; a.large {", "; false {", "TestOversizedRecordStopsOnlyItsSegment"},
	{"logserver/logstore/oversized.go", "a.refusedSegments = segments", "", "TestOversizedRecordStopsOnlyItsSegment"},
	{"logserver/logstore/appender.go", "if a.table != nil && a.table.file", "if hasReplacement && a.table != nil && a.table.file",
		"TestReplacedRecordsDoNotReturnWhenTheirReplacementsAreLost"},
	{"logserver/logstore/recovery.go", "links.checkFile(table, &result)", "", "TestReplacedRecordsDoNotReturnWhenTheirReplacementsAreLost"},
	{"logserver/logstore/recovery.go", "delete(lengths, file.fileID)", "", "TestReadErrorInAScanCostsOnlyItsRecordsWhileItLasts"},
	{"logserver/logstore/store.go", ", s.runFileChecks}", "}", "TestDeletedIndexedFilesAreReportedWithoutTheScrub"},
	{"logserver/logstore/checkpoint.go", "return disk.IsLossError(err) || ", "return ", "TestReadErrorInTheIndexStartsARebuild"},
	{"logserver/logstore/trim.go", "file.isTrimmed.Store(true)", "", "TestFileCheckDuringATrimFindsNoLoss"},
	{"logserver/logstore/trim.go", "mayHide := s.mayHideUncovered(file)", "mayHide := false",
		"TestUnreadableFileStaysUntilEveryRecordThatItCanHoldIsCovered"},
	{"logserver/logstore/trim.go", "mayHide := s.mayHideUncovered(file)", "mayHide := true",
		"TestUnreadableFileStaysUntilEveryRecordThatItCanHoldIsCovered"},
	{"logserver/logstore/checkpoint.go", "case err := <-s.index.failures:\n\t\treturn err", "case <-time.After(time.Minute):\n\t\treturn nil",
		"TestFailedFlushOfTheIndexOnlyDelaysAPurge"},
	{"indexer/feed/checkpoints.go", "m.config.IsCheckpointKnown == nil || ", "true || ", "TestEmptySlotsWaitForTheCheckpoint"},
	{"sequencer/sequencing/view_delivery.go", "isAwaited := ", "isAwaited := false && ", "TestStartingNodeLearnsAtOnceThatNoCheckpointExists"},
	{"node/restore.go", `"slots", "floors"`, `"slots"`, "TestRestoreKeepsTheCommitPointAndOnlyAVotersView"},
	{"logserver/replica/pull.go", "if l.isWaitingForSpace(f.segment) {", "if false {", "TestOversizedRecordIsNotPulledAgainUntilItFits"},
	{"indexer/slotstore/verification.go", "digest.Sum64() != t.Checksum", "false", "TestReplacedTableOfEqualSizeIsDamage"},
	{"indexer/slotstore/manifest.go", "rand.Uint64N(maxNumberGap)", "rand.Uint64N(1)", "TestRebuildReusesNoTableName"},
	{"indexer/slotstore/manifest.go", " || disk.IsDamageError(err)", "", "TestUnreadableManifestDeletesSlots"},
	{"resolver/store/store.go", "disk.FlushAndDropCache(file), ", "", "TestBlocksOfAFailedFlushAreResolvedAgain"},
	{"resolver/store/writer.go", "return classifyReadError(name, err)", "return nil", "TestChunkThatIsLostWhileOpenIsDamage/replaced"},
	{"resolver/store/logs.go", "err == nil && uint64(information.Size()) < end", "end == 0", "TestLostFileOfLogsIsRebuiltFromTheHistory"},
	{"resolver/store/logs.go", " && !isUsed(name, s.snapshotPages)", "", "TestIdleLogsSurvivePowerLossInABoundedFile"},
	{"resolver/pipeline/pipeline.go", "if p.State.Logs.GetError() == nil {", "if true {", "TestDamagedPageOfLogsPublishesNothing"},
	{"node/run.go", "disk.GuardFS(p.budget, p.checkDirectory)", "p.budget", "TestNodeDoesNotModifyADirectoryThatReplacesItsOwn"},
	{"node/directory_flush.go", " || entry.Type().IsRegular()", "", "TestStartFlushesEveryFileExceptTheLock"},
	{"node/directory_flush.go", "roots = append(roots, target)", "_ = target", "TestStartFlushesStoresBehindSymlinks"},
	{"node/resources.go", "if p.Self.Role.StoresData() && errors.Is(disk.CheckOpenFile(", "if false && errors.Is(disk.CheckOpenFile(",
		"TestNodeDoesNotModifyADirectoryThatReplacesItsOwn"},
	{"node/current_history.go", "isDamaged := disk.", "isDamaged := false && disk.", "TestStatusGivesTheRemedyForDamageThatStopsANode"},
	{"logserver/logstore/checkpoint.go", "disk.RemoveDirectory(s.options.FS, ", "s.options.FS.RemoveAll(",
		"TestIndexWithACorruptInodeIsRebuilt"},
	{"indexer/slotstore/manifest.go", "if disk.IsDamageError(err) {", "if false {", "TestManifestWithACorruptInodeIsReplaced"},
	{"resolver/store/store.go", "disk.RemoveDirectory(files, temporaryPath)", "files.RemoveAll(temporaryPath)",
		"TestStoreWithACorruptInodeIsDiscarded"},
}

func TestMutations(t *testing.T) {
	const serverDirectory = "../../server/"
	for _, mutant := range mutants {
		t.Run(mutant.failingTest, func(t *testing.T) {
			role, _, _ := strings.Cut(mutant.path, "/")
			edit := mutationtest.Mutation{Path: serverDirectory + mutant.path, Original: mutant.original, Replacement: mutant.replacement}
			command := mutationtest.NewCommand(t, []mutationtest.Mutation{edit},
				serverDirectory+role, filepath.Dir(edit.Path), "-run", "^"+mutant.failingTest+"$")
			t.Parallel()
			output, _ := command.CombinedOutput() // the output tells a failed test from a failed build
			require.Contains(t, string(output), "--- FAIL: "+mutant.failingTest)
		})
	}
}
