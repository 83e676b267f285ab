package loadgen

import (
	"math"
	"math/rand/v2"
	"runtime"
	"strconv"
	"strings"
	"sync"
)

const (
	corpusBytes = 8 << 20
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

// getCorpus returns generated text that resembles Go source: a few statement
// shapes, and identifiers that recur nearby and then go out of scope.
var getCorpus = sync.OnceValue(func() []byte {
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
	corpus := make([]byte, 0, corpusBytes+1<<10)
	for len(corpus) < corpusBytes {
		for _, character := range []byte(corpusStatements[random.IntN(len(corpusStatements))]) {
			switch character {
			case '$':
				index := random.IntN(len(scope))
				if random.Float64() < renameProbability {
					scope[index] = drawIdentifier()
				}
				corpus = append(corpus, scope[index]...)
			case '#':
				corpus = strconv.AppendUint(corpus, random.Uint64N(256), 10)
			default:
				corpus = append(corpus, character)
			}
		}
	}
	return corpus
})

// fillSource overwrites content with a random slice of the corpus. Its first
// bytes are random, so that no cache or deduplication has seen it before.
func fillSource(content []byte) {
	var buffer [16]byte
	stamp := append(strconv.AppendUint(buffer[:0], rand.Uint64(), 36), '\n')
	content = content[copy(content, stamp):]
	corpus := getCorpus()
	for offset := rand.IntN(len(corpus)); len(content) > 0; {
		byteCount := copy(content, corpus[offset:min(offset+maxCopyBytes, len(corpus))])
		content, offset = content[byteCount:], (offset+byteCount)%len(corpus)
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
