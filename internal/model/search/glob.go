package search

import (
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/gitignore"
)

const maxGlobBytes, maxAlternativeCount = 1024, 64

// Glob selects paths. The zero value selects all.
type Glob struct {
	alternatives []string
	isInclusive  bool
}

// innermostBraces skips escapes and bracket expressions, for which its group is unmatched.
var innermostBraces = regexp.MustCompile(`(?s)\\.|\[[^\]]*\]|\{([^{}]*)\}`)

// CompileGlob takes the syntax of gitignore(5), and alternatives in braces.
func (q *Query) CompileGlob() (Glob, error) {
	if q.Glob == "" {
		return Glob{}, nil
	}
	if err := change.CheckLimit("glob size", len(q.Glob), maxGlobBytes); err != nil {
		return Glob{}, err
	}
	text, isNegated := strings.CutPrefix(q.Glob, "!")
	glob := Glob{isInclusive: !isNegated}
	for pending := []string{text}; len(pending) > 0; {
		if err := change.CheckLimit("count of the glob's alternatives", len(pending)+len(glob.alternatives), maxAlternativeCount); err != nil {
			return Glob{}, err
		}
		text, pending = pending[0], pending[1:]
		tokens := innermostBraces.FindAllStringSubmatchIndex(text, -1)
		if index := slices.IndexFunc(tokens, func(token []int) bool { return token[2] >= 0 }); index >= 0 {
			for alternative := range strings.SplitSeq(text[tokens[index][2]:tokens[index][3]], ",") {
				pending = append(pending, text[:tokens[index][0]]+alternative+text[tokens[index][1]:])
			}
			continue
		}
		_, err := path.Match(text, "")
		if relative := strings.TrimPrefix(text, "/"); err != nil || strings.ContainsAny(innermostBraces.ReplaceAllString(text, ""), "{}") ||
			path.Clean("/"+relative) != "/"+relative || relative == "" || text[0] == '!' {
			return Glob{}, apierror.New(apierror.InvalidArgument,
				"glob is %.256q, expected a pattern of files such as *.go, src/**/*.{c,h} or !vendor/**", q.Glob)
		}
		glob.alternatives = append(glob.alternatives, text)
	}
	return glob, nil
}

// MatchPath reports whether g selects the file at path.
func (g *Glob) MatchPath(path string) bool {
	return slices.ContainsFunc(g.alternatives, func(text string) bool { return gitignore.MatchFile(text, path) }) == g.isInclusive
}
