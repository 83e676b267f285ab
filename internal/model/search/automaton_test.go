package search

import (
	"bytes"
	"context"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/testutil/searchtest"
)

func listMatches(t *testing.T, query Query, data []byte) (matches []Match, _ error) {
	pattern, err := query.CompilePattern()
	if err == nil {
		err = pattern.VisitMatches(t.Context(), &query, &change.Entry{Path: "a", Version: 7}, data, func(match Match) bool {
			matches = append(matches, match)
			return true
		})
	}
	return matches, err
}

func TestMatchesAndClausesAgreeWithRegexp(t *testing.T) {
	for seed := range uint64(1500) {
		random := rand.New(rand.NewPCG(seed, 0))
		query := Query{Pattern: searchtest.DrawPattern(random), IgnoreCase: random.IntN(4) == 0}
		if seed%10 == 0 { // this exceeds freeStateCount
			query.Pattern = "[aeb].{12}" + query.Pattern
		}
		pattern, err := query.CompilePattern()
		require.NoError(t, err)
		reference := regexp.MustCompile(query.FormatExpression())
		for range 6 { // later files use the transitions that earlier ones have added
			data := searchtest.DrawText(random, 1<<random.IntN(13))
			var expected, actual []Match
			for index, line := range slices.Collect(bytes.Lines(data)) {
				if line = bytes.TrimSuffix(line, lineFeed); !reference.Match(line) {
					continue
				}
				expected = append(expected, Match{Path: "a", Line: uint64(index + 1), Text: string(line)})
				if !pattern.hasLiterals(line) {
					t.Fatalf("seed %d: %q matches %q without the literals %q", seed, reference, line, pattern.Clauses)
				}
			}
			require.NoError(t, pattern.VisitMatches(t.Context(), &query, &change.Entry{Path: "a"}, data, func(match Match) bool {
				actual = append(actual, match)
				return true
			}))
			require.True(t, slices.Equal(expected, actual), "seed %d, pattern %q", seed, reference)
		}
	}
}

func TestClauses(t *testing.T) {
	for expression, expected := range map[string][][]string{
		`\bReadFile\(`: {{"readfile("}}, `(?i)task`: {{"task"}}, `func \w+Test`: {{"func "}, {"test"}}, `[gs]etName`: {{"getname", "setname"}},
		`alpha.*x|beta+`: {{"alpha", "bet"}}, `colou?r`: {{"color", "colour"}}, `\d+`: nil, `alpha|\d`: nil,
	} {
		pattern, err := (&Query{Pattern: expression}).CompilePattern()
		require.NoError(t, err)
		require.Equal(t, expected, pattern.Clauses, expression)
	}
}

func TestSpecialFiles(t *testing.T) {
	longLine := "x" + strings.Repeat("é", MaxTextBytes)
	for name, test := range map[string]struct {
		query    Query
		data     string
		expected []Match
	}{
		"binary":       {Query{Pattern: "x"}, "\x00\nx\nx", []Match{{IsBinary: true}}},
		"late zero":    {Query{Pattern: "x"}, strings.Repeat("\n", binaryProbeBytes) + "x\x00", []Match{{Line: 8001, Text: "x\x00"}}},
		"files only":   {Query{Pattern: "x", FilesOnly: true}, "x\nx\n", []Match{{}}},
		"fixed":        {Query{Pattern: "A.(", IsFixed: true, IgnoreCase: true}, "ab(\na.(\r\n", []Match{{Line: 2, Text: "a.(\r"}}},
		"long line":    {Query{Pattern: "y"}, longLine + "y", []Match{{Line: 1, Text: longLine[:MaxTextBytes-1], IsTruncated: true}}},
		"resumed":      {Query{Pattern: "x", StartAfter: "a", StartAfterLine: 2}, "x\nx\n\nx", []Match{{Line: 4, Text: "x"}}},
		"no last line": {Query{Pattern: "^$"}, "x\n", nil},
	} {
		for index := range test.expected {
			test.expected[index].Path, test.expected[index].Version = "a", 7
		}
		actual, err := listMatches(t, test.query, []byte(test.data))
		require.NoError(t, err, name)
		require.True(t, slices.Equal(test.expected, actual), name)
	}
}

func TestBadPatternsAreRefused(t *testing.T) {
	for expression, expected := range map[string]string{
		"": "empty", "f(x": "missing closing )", `(?<=a)b`: "RE2", `(a)\1`: "invalid escape", `a\nb`: "line feed", "\xff": "UTF-8",
		strings.Repeat("a", maxPatternBytes+1): "pattern size", strings.Repeat("[ab]{1000}x", 50): "expansion",
	} {
		_, err := listMatches(t, Query{Pattern: expression}, nil)
		require.ErrorContains(t, err, expected)
	}
}

func TestExponentialPattern(t *testing.T) {
	random, data := rand.New(rand.NewPCG(1, 1)), make([]byte, 1<<20)
	for index := range data {
		data[index] = "ab"[random.IntN(2)]
	}
	query, ending := Query{Pattern: "a[ab]{40}c", FilesOnly: true}, "a"+strings.Repeat("b", 40)+"c"
	matches, err := listMatches(t, query, append(slices.Clone(data[:30_000]), ending...)) // this discards the states several times
	require.NoError(t, err)
	require.Len(t, matches, 1)
	matches, err = listMatches(t, query, data)
	require.NoError(t, err, "a line without the literal c needs no states")
	require.Empty(t, matches)
	_, err = listMatches(t, query, append([]byte("c"), data...))
	require.ErrorIs(t, err, apierror.LimitExceeded)

	pattern, _ := query.CompilePattern()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, pattern.VisitMatches(ctx, &query, &change.Entry{Path: "a"}, data, nil), context.Canceled)
}

func TestGlobs(t *testing.T) {
	paths := []string{"a.go", "src/a.go", "src/b/c.h", "vendor/src/d.c", "{x}"}
	for text, expected := range map[string][]string{
		"": paths, "*.go": paths[:2], "/a.go": paths[:1], "src/*": paths[1:2], "src/**": paths[1:3], "*.{c,h}": paths[2:4],
		"!*.{go,{c,h}}": paths[4:], "**/src/*": {paths[1], paths[3]}, `\{x[}]`: paths[4:],
	} {
		glob, err := (&Query{Glob: text}).CompileGlob()
		require.NoError(t, err, text)
		require.Equal(t, expected, slices.DeleteFunc(slices.Clone(paths), func(path string) bool { return !glob.MatchPath(path) }), text)
	}
	for _, text := range []string{"src/", "./src/*", "[a", "*.{c,h", "!", "!!a", strings.Repeat("{a,b}", 100)} {
		_, err := (&Query{Glob: text}).CompileGlob()
		require.Error(t, err, text)
	}
}
