package gitrules

import (
	"strings"
	"unicode/utf8"
)

// shortNameBytes is the length of an NTFS short name for a long name without an extension.
const shortNameBytes = 8

// mayContainAlias spares nearly every save the checks of each component.
func mayContainAlias(path string) bool {
	for index, character := range []byte(path) {
		if character >= '~' || character == '.' && equalsIgnoringCase(path[index:min(index+len(".git"), len(path))], ".git") {
			return true
		}
	}
	return false
}

func isGitDirectoryAlias(name string) bool {
	for part := range strings.SplitSeq(name, `\`) {
		if part = trimNTFSSuffix(part); equalsIgnoringCase(part, ".git") || equalsIgnoringCase(part, "git~1") {
			return true
		}
	}
	return isHFSAlias(name, ".git")
}

func isModulesAlias(name string) bool {
	for suffix, hasSuffix := name, true; hasSuffix; _, suffix, hasSuffix = strings.Cut(suffix, `\`) {
		if isNTFSAlias(suffix, ".gitmodules", "gi7eba") {
			return true
		}
	}
	return isHFSAlias(name, ".gitmodules")
}

func isAttributesAlias(name string) bool {
	return isNTFSAlias(name, ".gitattributes", "gi7d29") || isHFSAlias(name, ".gitattributes")
}

// equalsIgnoringCase folds only ASCII letters: any other letter that folds to one has more bytes.
func equalsIgnoringCase(text, ascii string) bool {
	return len(text) == len(ascii) && strings.EqualFold(text, ascii)
}

// trimNTFSSuffix removes a stream name, and trailing dots and spaces.
func trimNTFSSuffix(name string) string {
	name, _, _ = strings.Cut(name, ":")
	return strings.TrimRight(name, ". ")
}

// isNTFSAlias reports whether name is longName or one of its short names. NTFS derives
// the first four short names from longName, and the later ones from hashedStem.
func isNTFSAlias(name, longName, hashedStem string) bool {
	if name = trimNTFSSuffix(name); len(name) != shortNameBytes {
		return equalsIgnoringCase(name, longName)
	}
	stem, number, _ := strings.Cut(name, "~")
	if number == "" || number[0] == '0' || strings.Trim(number, "0123456789") != "" {
		return false
	}
	return equalsIgnoringCase(stem, hashedStem[:len(stem)]) || equalsIgnoringCase(stem, longName[1:1+len(hashedStem)]) && number <= "4"
}

// isHFSAlias reports whether name is lowerName but for case and the code points that
// HFS+ ignores. As in git, malformed UTF-8 ends the name.
func isHFSAlias(name, lowerName string) bool {
	for name != "" {
		r, size := utf8.DecodeRuneInString(name)
		switch {
		case r == utf8.RuneError && size == 1, r == 0xfffe, r == 0xffff:
			return lowerName == ""
		case 0x200c <= r && r <= 0x200f, 0x202a <= r && r <= 0x202e, 0x206a <= r && r <= 0x206f, r == 0xfeff:
		case lowerName != "" && equalsIgnoringCase(name[:size], lowerName[:1]):
			lowerName = lowerName[1:]
		default:
			return false
		}
		name = name[size:]
	}
	return lowerName == ""
}
