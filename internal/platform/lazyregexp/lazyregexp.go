// Package lazyregexp compiles a pattern at its first use, so that the start of each command does not (journal/local-proxy.md).
package lazyregexp

import (
	"regexp"
	"sync"
)

// New returns a function that panics if expression is invalid.
func New(expression string) func() *regexp.Regexp {
	return sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(expression) })
}
