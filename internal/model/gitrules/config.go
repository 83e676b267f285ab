package gitrules

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
)

var (
	sectionPattern = regexp.MustCompile(`^\[(?:([A-Za-z0-9.-]+)|([A-Za-z0-9.-]*)[ \t\r]+("(?:[^"\\\n]|\\.)*)")\]`)
	keyPattern     = regexp.MustCompile(`^([A-Za-z][A-Za-z0-9-]*)[ \t]*([=\n])`)
	escapePattern  = regexp.MustCompile(`\\(.)`)

	errConfigSyntax = errors.New("the syntax is not that of a git configuration file")
)

// configVariable is one assignment in a git configuration file.
type configVariable struct {
	// section is "section" or "section.Subsection". Only the subsection keeps its case.
	section, key, value string
	hasValue            bool
	// isFirstInSection lets a visitor examine a long section name once, not for each variable.
	isFirstInSection bool
}

// parseConfig calls visit for each variable up to the first error, which it returns with its line number.
func parseConfig(content []byte, visit func(configVariable) error) error {
	// The second newline ends a value whose last line is continued.
	text := strings.ReplaceAll(strings.TrimPrefix(string(content), "\ufeff"), "\r\n", "\n") + "\n\n"
	parser := configParser{remainder: text}
	for parser.remainder != "" {
		offset := len(text) - len(parser.remainder)
		if err := parser.parseElement(visit); err != nil {
			return fmt.Errorf("line %d: %w", 1+strings.Count(text[:offset], "\n"), err)
		}
	}
	return nil
}

type configParser struct {
	remainder, section string
	isFirstInSection   bool
	// git ends "section.subsection.key" at a NUL in the subsection, so every variable there has truncatedKey.
	isTruncated  bool
	truncatedKey string
}

// parseElement consumes one whitespace character, comment, section header or variable.
func (p *configParser) parseElement(visit func(configVariable) error) (err error) {
	switch p.remainder[0] {
	case ' ', '\t', '\r', '\n':
		p.remainder = p.remainder[1:]
		return nil
	case '#', ';':
		_, p.remainder, _ = strings.Cut(p.remainder, "\n")
		return nil
	}
	if match := p.consumeMatch(sectionPattern); match != nil {
		p.section = strings.ToLower(match[1] + match[2])
		if subsection, isQuoted := strings.CutPrefix(match[3], `"`); isQuoted {
			p.section += "." + escapePattern.ReplaceAllString(subsection, "$1")
		}
		p.isFirstInSection = true
		if p.section, _, p.isTruncated = strings.Cut(p.section, "\x00"); p.isTruncated {
			dotIndex := strings.LastIndexByte(p.section, '.')
			p.section, p.truncatedKey = p.section[:dotIndex], p.section[dotIndex+1:]
		}
		return nil
	}
	match := p.consumeMatch(keyPattern)
	if match == nil {
		return errConfigSyntax
	}
	variable := configVariable{section: p.section, key: strings.ToLower(match[1]), isFirstInSection: p.isFirstInSection}
	if p.isFirstInSection = false; p.isTruncated {
		variable.key = p.truncatedKey
	}
	if variable.hasValue = match[2] == "="; variable.hasValue {
		if variable.value, err = p.parseValue(); err != nil {
			return err
		}
	}
	variable.value, _, _ = strings.Cut(variable.value, "\x00")
	return visit(variable)
}

func (p *configParser) consumeMatch(pattern *regexp.Regexp) []string {
	match := pattern.FindStringSubmatch(p.remainder)
	if match != nil {
		p.remainder = p.remainder[len(match[0]):]
	}
	return match
}

// parseValue consumes a value up to its comment or newline. Unquoted whitespace around it is dropped.
func (p *configParser) parseValue() (string, error) {
	var value []byte
	var trimmedLength int
	var isQuoted bool
	for index := 0; ; index++ {
		switch character := p.remainder[index]; {
		case isQuoted && character == '\n':
			return "", errConfigSyntax
		case !isQuoted && strings.IndexByte("\n#;", character) >= 0:
			p.remainder = p.remainder[index:]
			return string(value[:trimmedLength]), nil
		case !isQuoted && strings.IndexByte(" \t\r", character) >= 0:
			if len(value) > 0 {
				value = append(value, ' ')
			}
			continue
		case character == '"':
			isQuoted = !isQuoted
		case character == '\\':
			index++
			if escapeIndex := strings.IndexByte(`tbn\"`, p.remainder[index]); escapeIndex >= 0 {
				value = append(value, "\t\b\n\\\""[escapeIndex])
			} else if p.remainder[index] != '\n' {
				return "", errConfigSyntax
			}
		default:
			value = append(value, character)
		}
		trimmedLength = len(value)
	}
}
