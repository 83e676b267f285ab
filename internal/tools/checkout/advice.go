package checkout

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/civet-labs/cutlog/internal/tools/checkout/pathrules"
	"github.com/civet-labs/cutlog/internal/tools/git/gitformat"
)

const maxAdvisedPaths = 10

var patternMetacharacter = regexp.MustCompile(`[\\*?[ ]`)

// formatInclusionAdvice names the command that repeats the save of options with paths included, and the command that leaves them out.
// That one keeps the encoding of excludes, the content of excludeFile.
func formatInclusionAdvice(paths []string, options SaveOptions, excludes []byte) string {
	advisedPaths := paths[:min(len(paths), maxAdvisedPaths)]
	options.IncludedPaths = slices.Concat(options.IncludedPaths, advisedPaths)
	var patterns []string
	lineBreaks := strings.NewReplacer("\n", "?", "\r", "?") // a pattern cannot contain them
	for _, path := range advisedPaths {
		patterns = append(patterns, gitformat.QuoteShellWord("/"+lineBreaks.Replace(patternMetacharacter.ReplaceAllString(path, `\$0`))))
	}
	if encoding := pathrules.GetUTF16Encoding(excludes); encoding != "" {
		patterns = append(patterns, "| iconv -f UTF-8 -t "+encoding)
	}
	advice := fmt.Sprintf("in the checkout's root, run `cutlog save %s` to publish, or `printf '%%s\\n' '' %s >> %s` to omit",
		formatSaveArguments(options), strings.Join(patterns, " "), excludeFile)
	if len(paths) > len(advisedPaths) {
		advice += fmt.Sprintf("; these are %d of %d files, and both commands also take a directory", len(advisedPaths), len(paths))
	}
	return advice
}

// formatSaveArguments returns options as shell words for a `cutlog save` in the checkout's root.
func formatSaveArguments(options SaveOptions) string {
	var words []string
	addPaths := func(prefix string, paths []string) {
		for _, path := range paths {
			words = append(words, prefix+gitformat.QuoteShellWord(cmp.Or(path, ".")))
		}
	}
	addPaths("--include ", options.IncludedPaths)
	addPaths("--resolved ", options.ResolvedPaths)
	addPaths("--assert ", options.AssertedPaths)
	if options.AssertsReads {
		words = append(words, "--assert-read")
	}
	if options.rebases {
		words = append(words, "--rebase")
	}
	if options.AllowDeletions {
		words = append(words, "--allow-deletions")
	}
	if options.Agent != "" {
		words = append(words, "--agent", gitformat.QuoteShellWord(options.Agent))
	}
	if options.Message != "" {
		words = append(words, "-m", gitformat.QuoteShellWord(options.Message))
	}
	if len(options.Paths) > 0 {
		words = append(words, "--")
	}
	addPaths("", options.Paths)
	return strings.Join(words, " ")
}

// formatDiscardCommand returns a shell command for the checkout's root. newPaths go first, because one may block a restore.
func formatDiscardCommand(trackedPaths, newPaths []string) string {
	var commands []string
	addCommand := func(command string, paths []string) {
		words := []string{command, "--"}
		for _, path := range paths {
			words = append(words, gitformat.QuoteShellWord(path))
		}
		if len(paths) > 0 {
			commands = append(commands, strings.Join(words, " "))
		}
	}
	addCommand("rm", newPaths)
	addCommand("cutlog restore", trackedPaths)
	return strings.Join(commands, " && ")
}

// formatPathList returns an indented line for each of the first paths.
func formatPathList(paths []string) string {
	var list strings.Builder
	for _, path := range paths[:min(len(paths), maxAdvisedPaths)] {
		fmt.Fprintf(&list, "\n  %s", gitformat.QuotePath(path))
	}
	if len(paths) > maxAdvisedPaths {
		fmt.Fprintf(&list, "\n  and %d more", len(paths)-maxAdvisedPaths)
	}
	return list.String()
}
