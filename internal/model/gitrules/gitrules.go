// Package gitrules refuses the files that would fail `git fsck` or `git checkout`.
//
// The rules apply to new saves only. They are not part of change.Header.Validate,
// which decides the outcomes of stored changes and therefore never changes.
package gitrules

import (
	"bytes"
	"errors"
	"fmt"
	"strings"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
)

// git's limits on a .gitattributes file.
const (
	maxAttributesBytes     = 100 << 20
	maxAttributesLineBytes = 2047
)

const sha1Digits, sha256Digits = 40, 64

// IsObjectID reports whether text is a full, nonzero SHA-1 or SHA-256 id in lower case.
func IsObjectID(text string) bool {
	return (len(text) == sha1Digits || len(text) == sha256Digits) &&
		strings.Trim(text, "0123456789abcdef") == "" && strings.Trim(text, "0") != ""
}

// ValidateFile checks a put. With change.ModeKeep the content is checked as that of a regular file.
func ValidateFile(path string, mode change.Mode, content []byte) error {
	err := checkPath(path, mode)
	if err == nil {
		err = checkContent(path, mode, content)
	}
	if err != nil {
		return apierror.New(apierror.InvalidArgument, "path %q: %v", path, err)
	}
	return nil
}

// ListRefusedModes returns the modes in which ValidateFile refuses a file that it accepts as a regular one.
// Nearly every save calls it, so it builds no error for ordinary content.
func ListRefusedModes(path string, content []byte) (refused change.ModeSet) {
	if !change.IsSymlinkTarget(content) || checkPath(getBaseName(path), change.ModeSymlink) != nil {
		refused |= 1 << change.ModeSymlink
	}
	if len(content) > sha256Digits || !IsObjectID(string(content)) || checkPath(getBaseName(path), change.ModeSubmodule) != nil {
		refused |= 1 << change.ModeSubmodule
	}
	return refused
}

// NeedsValidation reports whether ValidateFile can fail for path and mode, so that callers need not read other files.
func NeedsValidation(path string, mode change.Mode) bool {
	name := getBaseName(path)
	return mode == change.ModeSymlink || mode == change.ModeSubmodule ||
		isModulesAlias(name) || isAttributesAlias(name) || checkPath(path, mode) != nil
}

func getBaseName(path string) string { return path[strings.LastIndexByte(path, '/')+1:] }

func checkPath(path string, mode change.Mode) error {
	for isParent := mayContainAlias(path); isParent; {
		var name string
		name, path, isParent = strings.Cut(path, "/")
		isDirectory := isParent || mode == change.ModeSubmodule
		switch {
		case isGitDirectoryAlias(name):
			return fmt.Errorf("git refuses the component %q, which means .git on NTFS or HFS+", name)
		case (isDirectory || mode == change.ModeSymlink) && isModulesAlias(name):
			return fmt.Errorf("git reads %q as .gitmodules, which must be a regular file", name)
		case isDirectory && isAttributesAlias(name):
			return fmt.Errorf("git reads %q as .gitattributes, which must not be a directory or a submodule", name)
		}
	}
	return nil
}

func checkContent(path string, mode change.Mode, content []byte) error {
	switch mode {
	case change.ModeSymlink:
		if !change.IsSymlinkTarget(content) {
			return fmt.Errorf("a symlink's content must be 1 to %d bytes without NUL, not %.80q", change.MaxSymlinkBytes, content)
		}
		return nil
	case change.ModeSubmodule:
		if !IsObjectID(string(content)) {
			return fmt.Errorf("a submodule's content must be a commit id of 40 or 64 lower-case hex digits, not %.80q", content)
		}
		return nil
	}
	// A short name such as ~1000000 is an alias of both files.
	var attributesErr, modulesErr error
	name := getBaseName(path)
	if isAttributesAlias(name) {
		attributesErr = checkAttributes(content)
	}
	if isModulesAlias(name) {
		modulesErr = checkModules(path, content)
	}
	return errors.Join(attributesErr, modulesErr)
}

func checkAttributes(content []byte) error {
	if len(content) > maxAttributesBytes {
		return fmt.Errorf("the file has %d bytes, and git's limit for .gitattributes is %d", len(content), maxAttributesBytes)
	}
	content, _, _ = bytes.Cut(content, []byte{0}) // git reads no further
	var lineNumber int
	for line := range bytes.SplitSeq(content, []byte("\n")) {
		if lineNumber++; len(line) > maxAttributesLineBytes {
			return fmt.Errorf("line %d has %d bytes, and git's limit for .gitattributes is %d",
				lineNumber, len(line), maxAttributesLineBytes)
		}
	}
	return nil
}
