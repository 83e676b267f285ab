package loadgen

import (
	"bytes"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"unicode/utf8"
)

const (
	corpusBytes = 8 << 20
	// A file that is larger than the corpus would repeat itself, and compress too well.
	minLoadedCorpusBytes = maxCampaignFileBytes
	maxLoadedCorpusBytes = 64 << 20
	// A copy cannot be preempted, so a long one stalls every agent when a garbage collection starts.
	maxCopyBytes = 256 << 10
	// The log-normal fit of the sizes of the Go standard library's source files:
	// median 2.7 KB, mean 10 KB.
	logSizeMean      = 7.92
	logSizeDeviation = 1.63
	maxSourceBytes   = 1 << 20
	// renameProbability is the chance, at each use of an identifier, that it is a
	// new one. It sets the compression ratio; journal/load-generator.md has the fit.
	renameProbability = 0.35
)

var corpusWords = strings.Fields(`account address batch block buffer cache channel client column config context count cursor
	data decode element encode entry event field file filter format frame group handler header index input item key label
	length limit link list message method mode name node number object offset option order output packet page parse path
	policy pool queue range reader record request result route scope server session signal size source state stream symbol
	table target task token type update user value vector version window worker writer`)

// In a statement, $ stands for an identifier and # for a number.
var corpusStatements = []string{
	"\treturn nil\n}\n\n// $ returns the $ of the current $.\nfunc (s *$) $(ctx context.Context, $ string) error {\n",
	"\t$, err := s.$(ctx, $)\n\tif err != nil {\n\t\treturn err\n\t}\n",
	"\tif err := $.$(ctx); err != nil {\n\t\treturn fmt.Errorf(\"$: %w\", err)\n\t}\n",
	"\tfor _, $ := range s.$ {\n\t\t$ = append($, $)\n\t}\n",
	"\tif len($) > # {\n\t\treturn nil\n\t}\n",
	"\ts.$ = $\n",
	"\t$ := make([]string, 0, len(s.$))\n",
}

// corpus is ASCII text, from which all content is sliced.
type corpus []byte

// getCorpus returns generated text that resembles Go source: a few statement
// shapes, and identifiers that recur nearby and then go out of scope.
var getCorpus = sync.OnceValue(func() corpus {
	random := rand.New(rand.NewPCG(1, 1))
	drawIdentifier := func() string {
		// The random letters stand for a large vocabulary. Without them, large files compress far too well.
		identifier := append([]byte(corpusWords[random.IntN(len(corpusWords))]), byte('A'+random.IntN(26)))
		for range 3 + random.IntN(8) {
			identifier = append(identifier, byte('a'+random.IntN(26)))
		}
		return string(identifier)
	}
	scope := []string{drawIdentifier(), drawIdentifier(), drawIdentifier(), drawIdentifier()}
	text := make([]byte, 0, corpusBytes+1<<10)
	for len(text) < corpusBytes {
		for _, character := range []byte(corpusStatements[random.IntN(len(corpusStatements))]) {
			switch character {
			case '$':
				index := random.IntN(len(scope))
				if random.Float64() < renameProbability {
					scope[index] = drawIdentifier()
				}
				text = append(text, scope[index]...)
			case '#':
				text = strconv.AppendUint(text, random.Uint64N(256), 10)
			default:
				text = append(text, character)
			}
		}
	}
	return text
})

// fillContent overwrites content with a random slice of c. Its first
// bytes are random, so that no cache or deduplication has seen it before.
func (c corpus) fillContent(content []byte) {
	var buffer [16]byte
	stamp := append(strconv.AppendUint(buffer[:0], rand.Uint64(), 36), '\n')
	content = content[copy(content, stamp):]
	for offset := rand.IntN(len(c)); len(content) > 0; {
		byteCount := copy(content, c[offset:min(offset+maxCopyBytes, len(c))])
		content, offset = content[byteCount:], (offset+byteCount)%len(c)
		if byteCount == maxCopyBytes {
			runtime.Gosched() // a signal almost never finds this loop outside the copy
		}
	}
}

// drawFileSize returns fixedSize, or the size of a source file if that is 0.
func drawFileSize(fixedSize int) int {
	if fixedSize > 0 {
		return fixedSize
	}
	return int(min(math.Exp(logSizeMean+logSizeDeviation*rand.NormFloat64()), maxSourceBytes))
}

var (
	sourceExtensions = strings.Fields(".c .cc .cpp .cs .go .h .java .js .kt .py .rb .rs .swift .ts .tsx")
	generatedMarker  = []byte("DO NOT EDIT")
)

// loadCorpus concatenates the source files below directory, without their non-ASCII bytes.
// It skips generated files and test data, which compress unlike the code that agents edit.
func loadCorpus(directory string) (text corpus, err error) {
	files := os.DirFS(directory)
	err = fs.WalkDir(files, ".", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case len(text) >= maxLoadedCorpusBytes:
			return fs.SkipAll
		case entry.IsDir() && entry.Name() == "testdata":
			return fs.SkipDir
		case !entry.Type().IsRegular() || !slices.Contains(sourceExtensions, filepath.Ext(path)):
			return nil
		}
		content, err := fs.ReadFile(files, path)
		if !bytes.Contains(content[:min(len(content), 1<<10)], generatedMarker) {
			text = append(text, slices.DeleteFunc(content, func(character byte) bool { return character >= utf8.RuneSelf })...)
		}
		return err
	})
	if err == nil && len(text) < minLoadedCorpusBytes {
		err = fmt.Errorf("it has %d bytes in %v files, expected at least %d", len(text), sourceExtensions, minLoadedCorpusBytes)
	}
	if err != nil {
		return nil, fmt.Errorf("--corpus is %q, expected a directory of source code: %w", directory, err)
	}
	return text, nil
}
