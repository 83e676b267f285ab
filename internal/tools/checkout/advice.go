package checkout

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/civet-labs/cutlog/internal/tools/git/gitformat"
)

const maxAdvisedPaths = 10

var patternMetacharacter = regexp.MustCompile(`[\\*?[ ]`)

// formatInclusionAdvice names the command that saves paths along with includedPaths, and the command that leaves them out.
func formatInclusionAdvice(paths, includedPaths []string) string {
	advisedPaths := paths[:min(len(paths), maxAdvisedPaths)]
	var flags, patterns []string
	for _, path := range slices.Concat(includedPaths, advisedPaths) {
		flags = append(flags, "--include "+gitformat.QuoteShellWord(path))
	}
	lineBreaks := strings.NewReplacer("\n", "?", "\r", "?") // a pattern cannot contain them
	for _, path := range advisedPaths {
		patterns = append(patterns, gitformat.QuoteShellWord("/"+lineBreaks.Replace(patternMetacharacter.ReplaceAllString(path, `\$0`))))
	}
	advice := fmt.Sprintf("in the checkout's root, run `cutlog save %s` to publish, or `printf '%%s\\n' '' %s >> %s` to omit",
		strings.Join(flags, " "), strings.Join(patterns, " "), excludeFile)
	if len(paths) > len(advisedPaths) {
		advice += fmt.Sprintf("; these are %d of %d files, and both commands also take a directory", len(advisedPaths), len(paths))
	}
	return advice
}
