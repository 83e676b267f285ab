package gitrules

import (
	"errors"
	"fmt"
	"math"
	"net/url"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/civet-labs/cutlog/internal/platform/lazyregexp"
)

var (
	booleanWordPattern = lazyregexp.New(`^(?i:|true|false|yes|no|on|off)$`)
	// integerPattern captures a C integer literal and git's unit.
	integerPattern = lazyregexp.New(`^\s*([-+]?(?:0[xX][[:xdigit:]]+|\d+))([kmgKMG]?)$`)
	// curlURLPattern matches the URLs that git gives to curl, with an explicit remote helper or without.
	curlURLPattern = lazyregexp.New(`(?s)^(?:(?:http|ftp)s?::(.*)|((?:http|ftp)s?://.*))$`)
	// urlPartsPattern captures the port and the path of a URL that has a scheme and a host.
	urlPartsPattern = lazyregexp.New(
		`^[A-Za-z][A-Za-z0-9+.-]*://(?:[^@/?#]*@)?(?:[\w.-]+|\[[\w.:-]+\])(?::(\d*))?(/[^?#]*)?(?:[?#].*)?$`)
)

// checkModules accepts a syntax error below the root, because only `git fsck` reads such a file, and only warns.
func checkModules(path string, content []byte) error {
	if !strings.Contains(path, "/") {
		return parseConfig(content, checkRootModulesVariable)
	}
	if err := parseConfig(content, checkModulesVariable); !errors.Is(err, errConfigSyntax) {
		return err
	}
	return nil
}

// checkRootModulesVariable also refuses the values on which `git fetch` exits, or `git checkout` in a tree with a submodule.
func checkRootModulesVariable(variable configVariable) error {
	key, isValid := variable.key, true
	if slices.Contains([]string{"submodule", "fetch"}, variable.section) {
		key = variable.section + "." + key
	} else if !strings.HasPrefix(variable.section, "submodule.") {
		return nil
	}
	number, isInteger := parseInteger(variable.value)
	switch isBoolean := isInteger || booleanWordPattern().MatchString(variable.value); key {
	case "url", "path", "ignore", "branch":
		isValid = variable.hasValue
	case "update":
		isValid = slices.Contains([]string{"checkout", "rebase", "merge", "none"}, variable.value)
	case "shallow":
		isValid = isBoolean
	case "fetchrecursesubmodules", "fetch.recursesubmodules":
		isValid = isBoolean || variable.value == "on-demand"
	case "submodule.fetchjobs":
		isValid = isInteger && number >= 0
	}
	if !isValid {
		return newValueError(variable)
	}
	return checkModulesVariable(variable)
}

// parseInteger reads a 32-bit integer as git's configuration does.
func parseInteger(value string) (number int64, isValid bool) {
	match := integerPattern().FindStringSubmatch(value)
	if match == nil {
		return 0, false
	}
	number, err := strconv.ParseInt(match[1], 0, 32)
	number <<= 10 * slices.Index([]string{"", "k", "m", "g"}, strings.ToLower(match[2]))
	return number, err == nil && max(number, -number) <= math.MaxInt32
}

func newValueError(variable configVariable) error {
	return fmt.Errorf("git refuses the value %.80q of %.80q", variable.value, variable.section+"."+variable.key)
}

// checkModulesVariable refuses what `git fsck` reports as an error in .gitmodules.
func checkModulesVariable(variable configVariable) error {
	name, isSubmodule := strings.CutPrefix(variable.section, "submodule.")
	if !isSubmodule {
		return nil
	}
	isSeparator := func(r rune) bool { return r == '/' || r == '\\' }
	if variable.isFirstInSection && (name == "" || slices.Contains(strings.FieldsFunc(name, isSeparator), "..")) {
		return fmt.Errorf("git refuses the submodule name %.80q", name)
	}
	isValid := true
	switch variable.key {
	case "url":
		isValid = isSubmoduleURL(variable.value)
	case "path":
		isValid = !strings.HasPrefix(variable.value, "-")
	case "update":
		isValid = !strings.HasPrefix(variable.value, "!")
	}
	if !isValid {
		return newValueError(variable)
	}
	return nil
}

func isSubmoduleURL(address string) bool {
	escapedPart := address[max(strings.IndexByte(address, ':'), 0):] // git does not decode a scheme
	hasNewline := strings.Contains(address, "\n") || strings.Contains(strings.ToLower(escapedPart), "%0a")
	if match := curlURLPattern().FindStringSubmatch(address); match != nil {
		return !hasNewline && isCurlURL(match[1]+match[2])
	}
	remainder := strings.ReplaceAll(address, `\`, "/")
	var leavesParent bool
	for strings.HasPrefix(remainder, "./") || strings.HasPrefix(remainder, "../") {
		leavesParent = leavesParent || strings.HasPrefix(remainder, "../")
		_, remainder, _ = strings.Cut(remainder, "/")
	}
	if len(remainder) < len(address) || strings.HasPrefix(address, "git://") {
		replacesHost := leavesParent && (strings.HasPrefix(remainder, ":") || strings.HasPrefix(remainder, "/"))
		return !hasNewline && !replacesHost
	}
	return !strings.HasPrefix(address, "-")
}

// isCurlURL reports whether git can normalize address.
func isCurlURL(address string) bool {
	parts := urlPartsPattern().FindStringSubmatch(address)
	if _, err := url.PathUnescape(address); err != nil || parts == nil {
		return false
	}
	if port, err := strconv.ParseUint(parts[1], 10, 16); parts[1] != "" && (err != nil || port == 0) {
		return false
	}
	relativePath := path.Clean("." + strings.ReplaceAll(strings.ToLower(parts[2]), "%2e", "."))
	return !strings.HasPrefix(relativePath+"/", "../")
}
