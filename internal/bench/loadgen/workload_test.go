package loadgen

import (
	"slices"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
)

func TestContentCompressesAsSourceDoes(t *testing.T) {
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest))
	require.NoError(t, err)
	// The expected ratios are those of random slices of the Go standard library.
	for fixedSize, expectedRatio := range map[int]float64{1024: 2.3, 4096: 3.15, 0: 3.85, 55_000: 4.15} {
		var inputBytes, outputBytes int
		for range 1000 {
			content := *getCorpus().generateContent(drawFileSize(fixedSize))
			require.True(t, utf8.Valid(content))
			inputBytes, outputBytes = inputBytes+len(content), outputBytes+len(encoder.EncodeAll(content, nil))
		}
		require.InEpsilon(t, expectedRatio, float64(inputBytes)/float64(outputBytes), 0.1, "size %d", fixedSize)
	}
}

func TestSmallContentIsAlwaysNew(t *testing.T) {
	seen := map[string]bool{}
	for range 100_000 {
		seen[string(*getCorpus().generateContent(16))] = true
	}
	require.Len(t, seen, 100_000)
}

func TestBusiestPercentOfFilesGetsQuarterOfSaves(t *testing.T) {
	const drawCount = 2_000_000
	for _, workerCount := range []int{1, 10} {
		config := NewConfig()
		config.WorkerCount, config.WorkerIndex = workerCount, workerCount-1
		files, busyCount := newTree(&config), 0
		rangeSize := uint64(files.end - files.first)
		isBusy := map[int]bool{}
		for rank := range rangeSize / 100 {
			isBusy[files.first+int(rank*rankMultiplier%rangeSize)] = true
		}
		for range drawCount {
			if isBusy[files.drawFile()] {
				busyCount++
			}
		}
		require.InDelta(t, 0.25, float64(busyCount)/drawCount, 0.01)
	}
}

func TestDirectoriesCoverEachFileOnce(t *testing.T) {
	config := NewConfig()
	config.WorkerCount, config.WorkerIndex, config.FileCount = 3, 1, 333_333
	files := newTree(&config)
	directories := files.listDirectories(files.first, files.end)
	require.Less(t, len(directories), 140)
	for file := files.first; file < files.end; file += 7 {
		path := files.formatPath(file)
		parsed, isOwned := files.parsePath(path)
		require.True(t, isOwned)
		require.Equal(t, file, parsed)
		require.Len(t, slices.DeleteFunc(slices.Clone(directories), func(directory string) bool { return !change.HasPrefix(path, directory) }), 1)
	}
}

func TestConflictsTeachVersionsAndDeletes(t *testing.T) {
	config := NewConfig()
	files := newTree(&config)
	loseTo := func(position uint64) {
		var lost request
		path := lost.addOperation(files, change.Put, 5, nil).Path
		files.learnOutcome(&lost, &change.Outcome{Status: change.StatusConflict, Conflicts: []change.Conflict{{Path: path, Position: position}}})
	}
	loseTo(9)
	require.EqualValues(t, 9, files.getVersion(5))
	loseTo(9)
	require.Zero(t, files.getVersion(5), "losing with base 9 to position 9 means that 9 deleted the file")
}

func TestScheduleFollowsBursts(t *testing.T) {
	config := NewConfig()
	config.Rate, config.BurstRate, config.Duration = 10_000, 30_000, 8*time.Second
	config.BurstDuration, config.BurstPeriod = 2*time.Second, 4*time.Second
	arrivals, counts := config.getSchedule(), make([]float64, 8)
	for next := arrivals.drawArrival(0, 1); next < arrivals.duration; next = arrivals.drawArrival(next, 1) {
		counts[next/time.Second]++
	}
	require.InEpsilonSlice(t, []float64{10_000, 30_000, 30_000, 10_000, 10_000, 30_000, 30_000, 10_000}, counts, 0.06)
	require.Equal(t, time.Second, (&schedule{duration: time.Second}).drawArrival(0, 1), "rate 0 has no arrival")
}

func TestValidateNamesTheFlag(t *testing.T) {
	for flag, damage := range map[string]func(*Config){
		"--agents":           func(config *Config) { config.AgentCount = 0 },
		"--rate":             func(config *Config) { config.Rate = -1 },
		"--interface":        func(config *Config) { config.Interface = "grpc" },
		"--workers":          func(config *Config) { config.WorkerCount = 2 },
		"--worker-index":     func(config *Config) { config.WorkerIndex = 1 },
		"--window":           func(config *Config) { config.WindowDuration = 0 },
		"--files-per-change": func(config *Config) { config.FileCount, config.FilesPerChange = 2, 3 },
	} {
		config := NewConfig()
		require.NoError(t, config.Validate())
		damage(&config)
		require.True(t, strings.HasPrefix(config.Validate().Error(), flag+" "), flag)
	}
}
