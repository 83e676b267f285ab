package cli

import (
	"errors"
	"strings"
)

// An empty value usually comes from an unset shell variable. Taking it for an
// absent flag would select another cluster or another identity.
var errEmptyValue = errors.New("the value is empty; omit the flag to use its default")

// nonEmptyString is a pflag.Value.
type nonEmptyString string

func (s *nonEmptyString) String() string { return string(*s) }
func (s *nonEmptyString) Type() string   { return "string" }

func (s *nonEmptyString) Set(value string) error {
	if strings.TrimSpace(value) == "" {
		return errEmptyValue
	}
	*s = nonEmptyString(value)
	return nil
}

// nonEmptyList is a pflag.Value of comma-separated elements. The flag may be repeated.
type nonEmptyList []string

func (l *nonEmptyList) String() string { return strings.Join(*l, ",") }
func (l *nonEmptyList) Type() string   { return "strings" }

func (l *nonEmptyList) Set(value string) error {
	if strings.TrimSpace(value) == "" {
		return errEmptyValue
	}
	*l = append(*l, strings.Split(value, ",")...)
	return nil
}
