package loadgen

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"slices"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/bench/checker"
	"github.com/civet-labs/cutlog/internal/model/change"
)

func newCampaignConfig() Config {
	config := NewConfig()
	config.Profile = ProfileCampaign
	config.ApplyProfile(func(string) bool { return false })
	return config
}

func newSeededGenerator(config Config) *taskGenerator {
	return newTaskGenerator(&config, getCorpus(), rand.New(rand.NewPCG(1, 2)))
}

func requireMedianAndMean(t *testing.T, values []int, expectedMedian, expectedMean float64) {
	t.Helper()
	sum := 0
	for _, value := range values {
		sum += value
	}
	require.InEpsilon(t, expectedMedian, slices.Sorted(slices.Values(values))[len(values)/2], 0.04, "median")
	require.InEpsilon(t, expectedMean, float64(sum)/float64(len(values)), 0.04, "mean")
}

func TestCampaignDefaultsAndTheirScaling(t *testing.T) {
	config := newCampaignConfig()
	require.NoError(t, config.Validate())
	expected := schedule{rate: 20_000, duration: 3 * time.Minute, burstRate: 60_000, burstStart: time.Minute, burstDuration: time.Minute}
	require.Equal(t, expected, config.getSchedule())
	require.Equal(t, []any{4000, ConnectionsPerAgent, 2_000_000, 1, 50_000, 20, 0.01}, []any{
		config.AgentCount, config.Connections, config.FileCount, config.BuildCount, config.BuildFileCount,
		config.FollowerCount, config.ChurnPerMinute,
	})

	config.Rate, config.Duration, config.BuildCount = 100, 30*time.Second, 0
	config.ApplyProfile(func(flag string) bool { return flag == "rate" || flag == "duration" || flag == "builds" })
	require.Equal(t, []any{300.0, 10 * time.Second, 0}, []any{config.BurstRate, config.BurstDuration, config.BuildCount})

	config.Profile = ProfileBasic
	require.ErrorContains(t, config.Validate(), "need --profile campaign")
}

func TestCampaignTreeHasTheDefinedSizesAndDirectories(t *testing.T) {
	t.Parallel()
	const stride = 7
	config := newCampaignConfig()
	files, previousPath, sampleCounts := newTree(&config), "", map[string]int{}
	var sizes []int
	for file := 0; file < config.FileCount; file += stride {
		filePath := files.formatPath(file)
		if parsed, _ := files.parsePath(filePath); parsed != file || filePath <= previousPath {
			t.Fatalf("file %d has path %q, which follows %q and parses as %d", file, filePath, previousPath, parsed)
		}
		sampleCounts[path.Dir(filePath)]++
		previousPath, sizes = filePath, append(sizes, files.selectFileSize(file, 0))
	}
	requireMedianAndMean(t, sizes, 2<<10, 11<<10)
	requireMedianAndMean(t, sizes[:config.BuildFileCount/stride], 2<<10, 11<<10)
	counts := slices.Sorted(maps.Values(sampleCounts))
	require.InDeltaSlice(t, []int{125 / stride, 50_000 / stride, 50_000 / stride, 50_000 / stride}, counts[len(counts)-4:], 1)
	require.LessOrEqual(t, counts[len(counts)/2]*stride, 20)
}

func TestCampaignTasksHaveTheDefinedMixAndTargets(t *testing.T) {
	t.Parallel()
	const agentCount, tasksPerAgent = 999, 100
	generator := newSeededGenerator(newCampaignConfig())
	kindCounts, fileCounts, pathCounts, sweeperCount := map[taskKind]float64{}, map[int]float64{}, map[string]int{}, 0
	var sizes []int
	for agent := range agentCount {
		selectFile, paths := generator.newFileSelector(agent), []string{}
		for range tasksPerAgent {
			drawn := generator.drawTask(selectFile)
			generator.learnAppliedTask(drawn)
			if kindCounts[drawn.kind]++; drawn.kind == editTask {
				fileCounts[len(drawn.targets)]++
				for _, target := range drawn.targets {
					pathCounts[target.path]++
					paths, sizes = append(paths, target.path), append(sizes, target.size)
				}
			}
		}
		// A sweep may wrap around the end of the tree.
		if lowest := slices.Index(paths, slices.Min(paths)); slices.IsSorted(slices.Concat(paths[lowest:], paths[:lowest])) {
			sweeperCount++
		}
	}
	require.Equal(t, agentCount/3, sweeperCount)
	requireMedianAndMean(t, sizes, 16<<10, 55<<10)
	expectedMix := map[taskKind]float64{continuationTask: 0.1, createTask: 0.05 / 3, deleteTask: 0.05 / 3, renameTask: 0.05 / 3}
	for kind, expected := range expectedMix {
		require.InEpsilon(t, expected, kindCounts[kind]/agentCount/tasksPerAgent, 0.08, "task kind %d", kind)
	}
	require.Len(t, fileCounts, 10)
	for fileCount := 2; fileCount <= 10; fileCount++ {
		require.InEpsilon(t, 0.2/9, fileCounts[fileCount]/agentCount/tasksPerAgent, 0.08, "%d files", fileCount)
	}
	busyCount := 0
	for rank := range uint64(generator.config.FileCount / 100) {
		file := generator.popularFiles[rank*rankMultiplier%uint64(len(generator.popularFiles))]
		busyCount += pathCounts[generator.layout.formatFilePath(int(file))]
	}
	require.InDelta(t, 0.3, float64(busyCount)/float64(len(sizes)), 0.02, "share of the busiest 1% of the files")
}

func TestCampaignEditsChangeSpansAndKeepTheSize(t *testing.T) {
	config := newCampaignConfig()
	config.FileCount = minCampaignFileCount
	generator, lengths := newSeededGenerator(config), make([]int, 200_000)
	for index := range lengths {
		lengths[index] = generator.drawSpanLength()
	}
	requireMedianAndMean(t, lengths, 200, 1<<10)

	content, sizes := make([]byte, 16<<10), make([]int, 5000)
	for index := range sizes {
		content = generator.editContent(content, 16<<10)
		sizes[index] = len(content)
	}
	requireMedianAndMean(t, sizes, 16<<10, 16<<10)

	generator.config.EditSize = 50 // so that spans rarely overlap
	spanCounts := make([]float64, maxSpanCount+1)
	for range 900 {
		edited := generator.editContent(make([]byte, 16<<10), 16<<10)
		spanCounts[len(bytes.FieldsFunc(edited, func(character rune) bool { return character == 0 }))]++
	}
	require.InDeltaSlice(t, []float64{0, 300, 300, 300}, spanCounts, 50)
}

func TestCampaignAgentsDifferInRateAndSomeWorkInSpurts(t *testing.T) {
	const agentCount, arrivalCount = 200, 400_000
	agents, random := newPopulation(1000, agentCount), rand.New(rand.NewPCG(1, 2))
	totals, thinkTimes, countsBySecond := make([]int, agentCount), []int{}, [agentCount][10]int{}
	for index := range arrivalCount {
		readTime := 10 * time.Second * time.Duration(index) / arrivalCount
		due := agents.drawArrival(random, readTime)
		totals[due.agentIndex]++
		countsBySecond[due.agentIndex][readTime/time.Second]++
		thinkTimes = append(thinkTimes, int(due.intendedTime-readTime))
	}
	require.Greater(t, slices.Max(totals), 10*slices.Min(totals))
	pausingAgents := slices.DeleteFunc(countsBySecond[:], func(counts [10]int) bool { return !slices.Contains(counts[:], 0) })
	require.Len(t, pausingAgents, agentCount/4)
	requireMedianAndMean(t, thinkTimes, 100e6, 100e6)
	require.InDeltaSlice(t, []int{0, 200e6}, []int{slices.Min(thinkTimes), slices.Max(thinkTimes)}, 1e6)
}

func TestCorpusIsRealSourceText(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(newCampaignConfig().CorpusDirectory, "net")
	text, err := loadCorpus(directory)
	require.NoError(t, err)
	source, err := os.ReadFile(filepath.Join(directory, "pipe.go"))
	require.NoError(t, err)
	require.True(t, bytes.Contains(text, source))
	require.Less(t, slices.Max(text), byte(utf8.RuneSelf))

	for _, directory := range []string{t.TempDir(), filepath.Join(t.TempDir(), "absent")} {
		_, err = loadCorpus(directory)
		require.ErrorContains(t, err, "--corpus is")
	}
}

// BenchmarkCampaignEdit measures what the generator adds to each save, without the client.
func BenchmarkCampaignEdit(b *testing.B) {
	generator := newSeededGenerator(newCampaignConfig())
	selectors := []func() int{generator.newFileSelector(0), generator.newFileSelector(1), generator.newFileSelector(2)}
	for index := 0; b.Loop(); index++ {
		planned := generator.drawTask(selectors[index%len(selectors)])
		files := make([]client.File, len(planned.targets))
		for index, target := range planned.targets {
			files[index] = client.File{Entry: change.Entry{Version: 1}, Content: bytes.Clone(generator.corpus[:target.size])}
			checker.ObserveHeadRead(0, target.path, files[index].Entry, files[index].Content)
		}
		var generated request
		generator.fillRequest(&generated, planned, files)
		checker.FingerprintRequest(&generated.Header)
	}
}
