package gateway

import (
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"
)

const specificationPath = "../../../api/openapi.yaml"

// runtimeRoutes are registered by package node.
var runtimeRoutes = []string{"GET /v1/cluster", "POST /v1/tokens", "GET /healthz", "GET /readyz", "GET /metrics"}

type specification map[string]any

func loadSpecification(t *testing.T) specification {
	text, err := os.ReadFile(specificationPath)
	require.NoError(t, err)
	var parsed map[string]any
	require.NoError(t, yaml.Unmarshal(text, &parsed))
	return parsed
}

func (s specification) resolveReference(t *testing.T, reference string) map[string]any {
	object := map[string]any(s)
	for _, key := range strings.Split(reference, "/")[1:] {
		require.Contains(t, object, key, reference)
		object = object[key].(map[string]any)
	}
	return object
}

// listQueryParameters returns the query parameters of each operation, by "METHOD path".
func (s specification) listQueryParameters(t *testing.T) map[string][]string {
	operations := map[string][]string{}
	for path, value := range s["paths"].(map[string]any) {
		item := value.(map[string]any)
		sharedParameters, _ := item["parameters"].([]any)
		for method, operation := range item {
			if method == "parameters" {
				continue
			}
			ownParameters, _ := operation.(map[string]any)["parameters"].([]any)
			var names []string
			for _, value := range slices.Concat(sharedParameters, ownParameters) {
				parameter := value.(map[string]any)
				if reference, found := parameter["$ref"]; found {
					parameter = s.resolveReference(t, reference.(string))
				}
				if parameter["in"] == "query" {
					names = append(names, parameter["name"].(string))
				}
			}
			operations[strings.ToUpper(method)+" "+path] = names
		}
	}
	return operations
}

func findMatches(t *testing.T, pattern string, paths ...string) (matches []string) {
	for _, path := range paths {
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(string(text), -1) {
			matches = append(matches, strings.ReplaceAll(match[1], "...}", "}"))
		}
	}
	return matches
}

func TestSpecificationMatchesTheRouter(t *testing.T) {
	sources, err := filepath.Glob("*.go")
	require.NoError(t, err)
	sources = slices.DeleteFunc(sources, func(path string) bool { return strings.HasSuffix(path, "_test.go") })
	registered := findMatches(t, `"([A-Z]+ /v1/[^" ]*)"`, sources...)
	documented := loadSpecification(t).listQueryParameters(t)
	require.ElementsMatch(t, append(registered, runtimeRoutes...), slices.Collect(maps.Keys(documented)))
	for _, route := range routes {
		expected := slices.Concat(route.parameters, []string{"timeout"})
		require.ElementsMatch(t, expected, documented[strings.ReplaceAll(route.pattern, "...}", "}")], route.pattern)
	}
}

func TestSpecificationReferencesResolve(t *testing.T) {
	parsed := loadSpecification(t)
	for _, reference := range findMatches(t, `"(#/[^"]+)"`, specificationPath) {
		require.NotEmpty(t, parsed.resolveReference(t, reference))
	}
}
