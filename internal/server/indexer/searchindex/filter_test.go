package searchindex

import (
	"go/build"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/search"
	"github.com/civet-labs/cutlog/internal/testutil/searchtest"
)

func readSources(t testing.TB, glob string) (files [][]byte) {
	paths, err := filepath.Glob(filepath.Join(build.Default.GOROOT, "src", glob))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		files = append(files, data)
	}
	return files
}

func TestFiltersOfRealFilesAreSmallAndSelective(t *testing.T) {
	files := readSources(t, "net/http/*.go")
	otherSources := string(slices.Concat(readSources(t, "go/types/[a-d]*.go")...))
	identifiers := regexp.MustCompile(`\b[a-z]{3,}[A-Z]\w{6,}`).FindAllString(otherSources, -1)
	slices.Sort(identifiers)
	var fileBytes, filterBytes, testCount, falseCount int
	for _, data := range files {
		filter, text := buildFilter(data), strings.ToLower(string(data))
		fileBytes, filterBytes = fileBytes+len(data), filterBytes+8*len(filter)
		for _, identifier := range slices.Compact(slices.Clone(identifiers)) {
			pattern, err := (&search.Query{Pattern: identifier}).CompilePattern()
			require.NoError(t, err)
			if isAdmitted := NewCondition(pattern).admitsFilter(filter); strings.Contains(text, strings.ToLower(identifier)) {
				require.True(t, isAdmitted, identifier)
			} else if testCount++; isAdmitted {
				falseCount++
			}
		}
	}
	require.Less(t, filterBytes, fileBytes/10)
	require.Less(t, falseCount, testCount/500)
}

func TestMarkGramsAgreesWithListGrams(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		text, expected, actual := searchtest.DrawText(random, random.IntN(100)), make([]byte, 4096), make([]byte, 4096)
		for _, hash := range listGrams(text) {
			expected[hash%4096] = 1
		}
		markGrams(actual, text)
		require.True(t, slices.Equal(expected, actual), "%q", text)
	}
}

func BenchmarkBuildFilter(b *testing.B) {
	files := readSources(b, "net/http/*.go")
	b.SetBytes(int64(len(slices.Concat(files...))))
	for b.Loop() {
		for _, data := range files {
			buildFilter(data)
		}
	}
}
