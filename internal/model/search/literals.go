package search

import (
	"bytes"
	"regexp/syntax"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

const (
	// maxProductSize bounds the strings that a concatenation or a character class is expanded to.
	maxProductSize = 16
	// These two are the only characters outside ASCII that equal an ASCII letter when case is ignored.
	kelvinSign, longS = "\u212a", "\u017f"
)

var foldReplacer = strings.NewReplacer(kelvinSign, "k", longS, "s")

// FoldText replaces the non-ASCII forms of ASCII letters. The literals of Pattern.Clauses are in
// lower case, so the caller must also ignore the case of ASCII letters. The result may be text itself.
func FoldText(text []byte) []byte {
	if bytes.Contains(text, []byte(kelvinSign)) || bytes.Contains(text, []byte(longS)) {
		return []byte(foldReplacer.Replace(string(text)))
	}
	return text
}

func foldRune(character rune) string {
	if 'A' <= character && character <= 'Z' {
		character = unicode.ToLower(character)
	}
	return string(FoldText([]byte(string(character))))
}

// hasLiterals reports whether line meets p.Clauses.
func (p *Pattern) hasLiterals(line []byte) bool {
	if len(p.Clauses) == 0 {
		return true
	}
	folded := bytes.Clone(FoldText(line))
	for index, character := range folded {
		if 'A' <= character && character <= 'Z' {
			folded[index] += 'a' - 'A'
		}
	}
	isInLine := func(literal string) bool { return bytes.Contains(folded, []byte(literal)) }
	return !slices.ContainsFunc(p.Clauses, func(clause []string) bool { return !slices.ContainsFunc(clause, isInLine) })
}

// literals describes the folded matches of an expression. The zero value says nothing about them.
type literals struct {
	// exact, if not nil, has every match.
	exact []string
	// clauses are as in Pattern.
	clauses [][]string
}

func (l literals) listClauses() [][]string {
	if l.exact == nil || slices.Contains(l.exact, "") {
		return l.clauses
	}
	return [][]string{l.exact}
}

func newExactLiterals(texts ...string) literals {
	slices.Sort(texts)
	return literals{exact: slices.Compact(texts)}
}

func analyzeLiterals(node *syntax.Regexp) literals {
	children := make([]literals, len(node.Sub))
	for index, child := range node.Sub {
		children[index] = analyzeLiterals(child)
	}
	switch node.Op {
	case syntax.OpEmptyMatch, syntax.OpBeginLine, syntax.OpEndLine, syntax.OpBeginText, syntax.OpEndText,
		syntax.OpWordBoundary, syntax.OpNoWordBoundary:
		return newExactLiterals("")
	case syntax.OpLiteral:
		for _, character := range node.Rune {
			ranges := []rune{character, character}
			for other := unicode.SimpleFold(character); node.Flags&syntax.FoldCase != 0 && other != character; other = unicode.SimpleFold(other) {
				ranges = append(ranges, other, other)
			}
			children = append(children, analyzeClass(ranges))
		}
		return concatenateLiterals(children)
	case syntax.OpCharClass:
		return analyzeClass(node.Rune)
	case syntax.OpCapture, syntax.OpConcat:
		return concatenateLiterals(children)
	case syntax.OpAlternate:
		return alternateLiterals(children)
	case syntax.OpQuest:
		return alternateLiterals(append(children, newExactLiterals("")))
	case syntax.OpPlus, syntax.OpRepeat:
		if node.Op == syntax.OpPlus || node.Min > 0 {
			return literals{clauses: children[0].listClauses()}
		}
	}
	return literals{}
}

// analyzeClass takes pairs of inclusive bounds.
func analyzeClass(ranges []rune) literals {
	const maxClassSize = 4
	var texts []string
	for bounds := range slices.Chunk(ranges, 2) {
		for character := bounds[0]; character <= bounds[1]; character++ {
			// utf8.RuneError also matches each invalid byte.
			if len(texts) == maxClassSize || character == utf8.RuneError {
				return literals{}
			}
			texts = append(texts, foldRune(character))
		}
	}
	return newExactLiterals(texts...)
}

func concatenateLiterals(parts []literals) literals {
	run, isExact := newExactLiterals(""), true
	var clauses [][]string
	for _, part := range parts {
		if part.exact == nil || len(run.exact)*len(part.exact) > maxProductSize {
			clauses, isExact = append(append(clauses, run.listClauses()...), part.clauses...), false
			if run = (literals{exact: part.exact}); part.exact == nil {
				run = newExactLiterals("")
			}
			continue
		}
		var product []string
		for _, prefix := range run.exact {
			for _, suffix := range part.exact {
				product = append(product, prefix+suffix)
			}
		}
		run = newExactLiterals(product...)
	}
	if isExact {
		return run
	}
	return literals{clauses: append(clauses, run.listClauses()...)}
}

// alternateLiterals keeps the clause of each alternative whose shortest literal is the longest.
func alternateLiterals(alternatives []literals) literals {
	compareLengths := func(a, b string) int { return len(a) - len(b) }
	var union []string
	isExact := true
	for _, alternative := range alternatives {
		switch {
		case alternative.exact != nil:
			union = append(union, alternative.exact...)
		case len(alternative.clauses) == 0:
			return literals{}
		default:
			union, isExact = append(union, slices.MaxFunc(alternative.clauses, func(a, b []string) int {
				return compareLengths(slices.MinFunc(a, compareLengths), slices.MinFunc(b, compareLengths))
			})...), false
		}
	}
	if isExact {
		return newExactLiterals(union...)
	}
	return literals{clauses: newExactLiterals(union...).listClauses()}
}
