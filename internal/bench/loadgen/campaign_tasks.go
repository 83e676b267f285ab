package loadgen

import (
	"math"
	"math/rand/v2"
	"path"
	"slices"
	"strconv"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/change"
)

const (
	multiFileFraction = 0.2
	maxEditedFiles    = 10
	maxSpanCount      = 3
	// The mean length of a span is spanMeanFactor times the median.
	spanMeanFactor = 5.12
	// Every sweeperInterval-th agent takes its targets in path order.
	sweeperInterval = 3
	// The other agents choose the popular file of rank k in proportion to (popularOffsetFraction*count+k)^-zipfExponent.
	popularOffsetFraction = 0.05
	// treeRemovalFraction of the deletes and renames take a file that other agents edit. The next
	// edit creates it again, so a higher fraction would add many creates to the mix.
	treeRemovalFraction = 0.1
	maxCreatedFiles     = 4096
	// maxDrawsPerTarget ends the search for distinct targets in a tree that has too few.
	maxDrawsPerTarget = 20
)

var spanDeviation = math.Sqrt(2 * math.Log(spanMeanFactor))

// target is a file and what a task does to it. A put edits the file, or creates it if it is absent.
type target struct {
	kind change.Kind
	path string
	// size is the size at which the file is created, and near which edits keep it.
	size int
}

type taskKind uint8

const (
	editTask taskKind = iota
	// A continuationTask edits the content of the agent's last put, without a read. Its target is used only if there is none.
	continuationTask
	createTask
	deleteTask
	// A renameTask deletes its first target, and puts that content at the second.
	renameTask
)

// task is what an agent means to do in one save. After a conflict it does the same task again.
type task struct {
	kind    taskKind
	targets []target
}

// taskGenerator draws the tasks of one worker. It is safe for concurrent use if random is.
type taskGenerator struct {
	config *Config
	layout campaignLayout
	corpus corpus
	random *rand.Rand
	// popularFiles is the same on every worker, so agents on different machines conflict.
	popularFiles []int32
	ranks        *rand.Zipf
	// createdFiles holds recently created files, for later deletes and renames.
	createdFiles chan target
}

func newTaskGenerator(config *Config, text corpus, random *rand.Rand) *taskGenerator {
	g := &taskGenerator{
		config: config, layout: newCampaignLayout(config), corpus: text, random: random, createdFiles: make(chan target, maxCreatedFiles),
	}
	for file := range config.FileCount {
		if spreadIndex(file, secondaryStep) < computeTargetProbability(file) {
			g.popularFiles = append(g.popularFiles, int32(file))
		}
	}
	count := len(g.popularFiles)
	g.ranks = rand.NewZipf(random, zipfExponent, max(popularOffsetFraction*float64(count), 1), uint64(count-1))
	return g
}

// newFileSelector returns the function that chooses an agent's files. It is not safe for concurrent use.
func (g *taskGenerator) newFileSelector(agentIndex int) func() int {
	if agentIndex%sweeperInterval != sweeperInterval-1 {
		return func() int { return int(g.popularFiles[g.ranks.Uint64()*rankMultiplier%uint64(len(g.popularFiles))]) }
	}
	file := g.random.IntN(g.config.FileCount)
	return func() int {
		for {
			if file = (file + 1) % g.config.FileCount; g.random.Float64() < computeTargetProbability(file) {
				return file
			}
		}
	}
}

func (g *taskGenerator) newTarget(kind change.Kind, file int) target {
	return target{kind, g.layout.formatFilePath(file), g.layout.selectFileSize(file, g.config.FileSize)}
}

// appendTargets appends up to count targets whose paths are new to targets.
func (g *taskGenerator) appendTargets(targets []target, kind change.Kind, count int, selectFile func() int) []target {
	for drawCount, length := 0, len(targets)+count; len(targets) < length && drawCount < count*maxDrawsPerTarget; drawCount++ {
		next := g.newTarget(kind, selectFile())
		if !slices.ContainsFunc(targets, func(other target) bool { return other.path == next.path }) {
			targets = append(targets, next)
		}
	}
	return targets
}

// drawSibling returns a put of a new path in the directory of original.
func (g *taskGenerator) drawSibling(original target) target {
	return target{change.Put, path.Dir(original.path) + "/new_" + strconv.FormatUint(g.random.Uint64(), 36) + ".go", original.size}
}

func (g *taskGenerator) drawRemoval(selectFile func() int) target {
	if g.random.Float64() >= treeRemovalFraction {
		select {
		case created := <-g.createdFiles:
			return target{change.Delete, created.path, created.size}
		default:
		}
	}
	return g.newTarget(change.Delete, selectFile())
}

func (g *taskGenerator) drawTask(selectFile func() int) (drawn task) {
	config := g.config
	switch choice := g.random.Float64(); {
	case choice < config.DeleteFraction/3:
		drawn = task{createTask, []target{g.drawSibling(g.newTarget(change.Put, selectFile()))}}
	case choice < config.DeleteFraction*2/3:
		drawn = task{deleteTask, []target{g.drawRemoval(selectFile)}}
	case choice < config.DeleteFraction:
		source := g.drawRemoval(selectFile)
		drawn = task{renameTask, []target{source, g.drawSibling(source)}}
	case choice < config.DeleteFraction+config.PipelineFraction:
		drawn = task{continuationTask, g.appendTargets(nil, change.Put, 1, selectFile)}
	default:
		fileCount := config.FilesPerChange
		if choice >= 1-multiFileFraction {
			fileCount = max(fileCount, 2+g.random.IntN(maxEditedFiles-1))
		}
		drawn = task{editTask, g.appendTargets(nil, change.Put, fileCount, selectFile)}
	}
	if drawn.kind == editTask && g.random.Float64() < config.AssertFraction {
		drawn.targets = g.appendTargets(drawn.targets, change.Assert, 1, selectFile)
	}
	return drawn
}

// learnAppliedTask offers the file that applied has created, if any, to later tasks.
func (g *taskGenerator) learnAppliedTask(applied task) {
	if applied.kind == createTask || applied.kind == renameTask {
		select {
		case g.createdFiles <- applied.targets[len(applied.targets)-1]:
		default:
		}
	}
}

func (g *taskGenerator) drawSpanLength() int {
	lengths := logNormal{float64(g.config.EditSize) / spanMeanFactor, spanDeviation}
	return int(math.Ceil(min(lengths.computeValue(g.random.NormFloat64()), maxCampaignFileBytes)))
}

// editContent replaces spans of content by new text, in its own memory if that fits. The lengths
// that it removes lead back to size, so that a long run keeps the distribution of file sizes.
func (g *taskGenerator) editContent(content []byte, size int) []byte {
	for range 1 + g.random.IntN(maxSpanCount) {
		span := g.corpus.generateContent(g.drawSpanLength())
		variation := min(len(*span), size) / 4
		removedCount := len(content) + len(*span) - size + g.random.IntN(2*variation+1) - variation
		removedCount = min(max(removedCount, 0), len(content))
		offset := g.random.IntN(len(content) - removedCount + 1)
		content = slices.Replace(content, offset, offset+removedCount, *span...)
		contentPool.Put(span)
	}
	return content
}

// fillRequest adds the operations of planned. files are what the agent read for its targets; their content is reused.
func (g *taskGenerator) fillRequest(request *request, planned task, files []client.File) {
	for index, target := range planned.targets {
		var content *[]byte
		switch {
		case target.kind != change.Put:
		case planned.kind == renameTask && files[0].Version != 0:
			content = &files[0].Content
		case files[index].Content != nil:
			content = new(g.editContent(files[index].Content, target.size))
		default:
			content = g.corpus.generateContent(target.size)
		}
		request.appendOperation(change.Operation{Kind: target.kind, Path: target.path, BaseVersion: files[index].Version}, content)
	}
}
