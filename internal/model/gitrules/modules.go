package gitrules

import (
	"fmt"
	"net/url"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

var (
	booleanPattern  = regexp.MustCompile(`^(?i:|true|false|yes|no|on|off|0|-?[1-9]\d{0,8})$`)
	jobCountPattern = regexp.MustCompile(`^(?:0|[1-9]\d{0,8})$`)
	// curlURLPattern matches the URLs that git gives to curl, with an explicit remote helper or without.
	curlURLPattern = regexp.MustCompile(`(?s)^(?:(?:http|ftp)s?::(.*)|((?:http|ftp)s?://.*))$`)
	// urlPartsPattern captures the port and the path of a URL that has a scheme and a host.
	urlPartsPattern = regexp.MustCompile(
		`^[A-Za-z][A-Za-z0-9+.-]*://(?:[^@/?#]*@)?(?:[\w.-]+|\[[\w.:-]+\])(?::(\d*))?(/[^?#]*)?(?:[?#].*)?$`)
)

// checkModulesVariable refuses what `git fsck` reports in .gitmodules, and the values on which git's other commands exit.
func checkModulesVariable(variable configVariable) error {
	name, isSubmodule := strings.CutPrefix(variable.section, "submodule.")
	isSeparator := func(r rune) bool { return r == '/' || r == '\\' }
	if isSubmodule && (name == "" || slices.Contains(strings.FieldsFunc(name, isSeparator), "..")) {
		return fmt.Errorf("git refuses the submodule name %.80q", name)
	}
	key := variable.key
	if !isSubmodule {
		key = variable.section + "." + key
	}
	isValid := true
	switch value := variable.value; key {
	case "url":
		isValid = variable.hasValue && isSubmoduleURL(value)
	case "path":
		isValid = variable.hasValue && !strings.HasPrefix(value, "-")
	case "update":
		isValid = slices.Contains([]string{"checkout", "rebase", "merge", "none"}, value)
	case "ignore", "branch":
		isValid = variable.hasValue
	case "shallow":
		isValid = booleanPattern.MatchString(value)
	case "fetchrecursesubmodules", "fetch.recursesubmodules":
		isValid = value == "on-demand" || booleanPattern.MatchString(value)
	case "submodule.fetchjobs":
		isValid = jobCountPattern.MatchString(value)
	}
	if !isValid {
		return fmt.Errorf("git refuses the value %.80q of %.80q", variable.value, variable.section+"."+variable.key)
	}
	return nil
}

func isSubmoduleURL(address string) bool {
	hasNewline := strings.Contains(address, "\n") || strings.Contains(strings.ToLower(address), "%0a")
	if match := curlURLPattern.FindStringSubmatch(address); match != nil {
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
	parts := urlPartsPattern.FindStringSubmatch(address)
	if _, err := url.PathUnescape(address); err != nil || parts == nil {
		return false
	}
	if port, err := strconv.ParseUint(parts[1], 10, 16); parts[1] != "" && (err != nil || port == 0) {
		return false
	}
	relativePath := path.Clean("." + strings.ReplaceAll(strings.ToLower(parts[2]), "%2e", "."))
	return !strings.HasPrefix(relativePath+"/", "../")
}
