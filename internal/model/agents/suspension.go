// Package agents has what an operator sees of the agents, and the rules that suspend them.
package agents

import (
	"path"
	"slices"
	"strings"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/platform/codec"
)

// MaxRuleCount bounds the patterns that the sequencers match at each open.
const MaxRuleCount = 4096

const wildcards = "*?["

// Pattern is an agent's name, or a glob of path.Match.
type Pattern string

// Validate refuses a pattern with a character that can match no name.
func (p Pattern) Validate() error {
	name := strings.NewReplacer("*", "x", "?", "x", "[^", "x", "[", "x", "]", "x").Replace(string(p))
	if _, err := path.Match(string(p), ""); err != nil || change.ValidateAgentName(name) != nil {
		return apierror.New(apierror.InvalidArgument,
			"agent pattern is %.130q, expected a name in which * matches any text, ? one character, and [a-z] one of a range", string(p))
	}
	return nil
}

// Matches reports whether a valid pattern selects agent.
func (p Pattern) Matches(agent string) bool {
	isMatch, _ := path.Match(string(p), agent)
	return isMatch
}

// getLiteralPrefix returns the text with which every match starts.
func (p Pattern) getLiteralPrefix() string {
	if index := strings.IndexAny(string(p), wildcards); index >= 0 {
		return string(p[:index])
	}
	return string(p)
}

func (p Pattern) isName() bool { return !strings.ContainsAny(string(p), wildcards) }

// covers is true only if p matches every name that other does.
func (p Pattern) covers(other Pattern) bool {
	prefix := p.getLiteralPrefix()
	return p == other || other.isName() && p.Matches(string(other)) ||
		string(p) == prefix+"*" && strings.HasPrefix(other.getLiteralPrefix(), prefix)
}

// mayOverlap is false only if no name matches both patterns.
func (p Pattern) mayOverlap(other Pattern) bool {
	if p.isName() || other.isName() {
		return p.covers(other) || other.covers(p)
	}
	first, second := p.getLiteralPrefix(), other.getLiteralPrefix()
	return strings.HasPrefix(first, second) || strings.HasPrefix(second, first)
}

// Rule suspends or resumes the agents that match Pattern, including those that do not exist yet.
type Rule struct {
	Pattern     Pattern `json:"pattern"`
	IsSuspended bool    `json:"suspended"`
}

// Code implements codec.Value.
func (r *Rule) Code(c *codec.Coder) {
	c.String((*string)(&r.Pattern))
	c.Bool(&r.IsSuspended)
}

// Rules is immutable, and lists the oldest rule first. The last one that matches an agent decides.
type Rules []Rule

// Code implements codec.Value.
func (r *Rules) Code(c *codec.Coder) { codec.Values(c, (*[]Rule)(r)) }

// IsSuspended reports whether agent may not be opened.
func (r Rules) IsSuspended(agent string) bool {
	for _, rule := range slices.Backward(r) {
		if rule.Pattern.Matches(agent) {
			return rule.IsSuspended
		}
	}
	return false
}

// Add returns r followed by added, without the rules that it overrides entirely. It omits a resume that overlaps no suspension.
func (r Rules) Add(added Rule) Rules {
	kept := slices.DeleteFunc(slices.Clone(r), func(rule Rule) bool { return added.Pattern.covers(rule.Pattern) })
	isOverridden := func(rule Rule) bool { return rule.IsSuspended && rule.Pattern.mayOverlap(added.Pattern) }
	if added.IsSuspended || slices.ContainsFunc(kept, isOverridden) {
		kept = append(kept, added)
	}
	for len(kept) > 0 && !kept[0].IsSuspended {
		kept = kept[1:]
	}
	return kept
}

// NewSuspendedError refuses an open or a new change.
func NewSuspendedError(agent string) error {
	return apierror.New(apierror.AgentSuspended,
		"an admin has suspended agent %s; it can be opened again after `cutlog agent resume %[1]s`", agent)
}
