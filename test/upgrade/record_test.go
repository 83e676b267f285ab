package upgrade

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	editedPath = "src/edited.txt"
	editCount  = 100
)

// release describes the archive of one release.
type release struct {
	// The first two releases accepted a submoduleContent that git refuses, and the tagName "latest".
	submoduleContent, tagName string
	devArguments              []string
	// hasRepository adds an import and an export, whose bare repository is in the archive.
	hasRepository bool
	// isEarly marks the first two releases, whose put has no --force, and whose checkouts withhold no file.
	isEarly bool
}

var releases = map[string]release{
	"e4d9ce4": {submoduleContent: "not hex", tagName: "latest", isEarly: true},
	"1a5332c": {submoduleContent: "not hex", tagName: "latest", isEarly: true},
	"85212ec": {submoduleContent: strings.Repeat("ab", 20), tagName: "stable", devArguments: []string{"--indexers", "4", "--resolvers", "3"}},
	"f23ab09": {submoduleContent: strings.Repeat("ab", 20), tagName: "stable", devArguments: []string{"--indexers", "4", "--resolvers", "3"}},
	"ce48c43": {
		submoduleContent: strings.Repeat("ab", 20), tagName: "stable", devArguments: []string{"--indexers", "4", "--resolvers", "3"},
		hasRepository: true,
	},
	"112acfd3": {
		submoduleContent: strings.Repeat("ab", 20), tagName: "stable", hasRepository: true,
		devArguments: []string{"--indexers", "4", "--resolvers", "3", "--archive", "none"},
	},
}

func formatArchivePath(commit string) string { return "testdata/" + commit + ".zip" }

func (r release) formatFirstFiles() string {
	return `{"op":"put","path":"module","base_version":0,"mode":"submodule","content":"` + r.submoduleContent + `"},
		{"op":"put","path":"a/b/run","base_version":0,"mode":"executable","content":"#!/bin/sh"}`
}

// otherChanges follow the first change, and cover every kind of operation and conflict.
var otherChanges = []string{
	`{"op":"put","path":"a/b/run","base_sequence":1,"content":"` + strings.Repeat("compressible text ", 200) + `"}`,
	`{"op":"put","path":"a","base_version":0,"content":"collides with a directory"}`,
	`{"op":"put","path":"module/x","base_version":0,"content":"collides with a file"}`,
	`{"op":"put","path_base64":"/w==","base_version":0,"content":""},{"op":"put","path":"old","base_version":0,"content":"x"}`,
	`{"op":"delete","path":"old","base_version":5},{"op":"put","path":"new","base_version":0,"mode":"symlink","content":"x"}`,
	`{"op":"assert","path":"old","base_version":5}`,
}

func formatChange(files string) string { return `{"epoch":1,"message":"m","files":[` + files + `]}` }

// writeHistory returns the routes that read all of it.
func (r release) writeHistory(t *testing.T, server string) []string {
	routes := []string{
		"/v1/history", "/v1/tags", "/v1/head?at=" + r.tagName, "/v1/history?path=old", "/v1/history?agent=editor-1&reverse=true",
	}
	position, sequences := 0, map[string]int{}
	saveChange := func(agent, files string) {
		if sequences[agent]++; sequences[agent] == 1 {
			sendRequest(t, http.MethodPost, server+"/v1/agents/"+agent+"/open", "")
		}
		route := fmt.Sprintf("/v1/agents/%s/changes/%d", agent, sequences[agent])
		sendRequest(t, http.MethodPut, server+route, formatChange(files))
		position++
		routes = append(routes, route)
		for _, prefix := range []string{"/v1/head?at=", "/v1/tree?at=", "/v1/diff?from=", "/v1/files/a/b/run?at="} {
			routes = append(routes, fmt.Sprint(prefix, position))
		}
	}
	saveChange("other", r.formatFirstFiles())
	for _, files := range otherChanges {
		saveChange("other", files)
	}
	lines, version := make([]string, 3000), 0
	for index := range lines {
		lines[index] = fmt.Sprint("line ", index*index)
	}
	for edit := range editCount {
		isLoser, baseVersion := edit%10 == 5, version
		if isLoser {
			baseVersion--
		}
		lines[edit*29] = fmt.Sprint("edit ", edit)
		put := fmt.Sprintf(`{"op":"put","path":%q,"base_version":%d,"content":%q}`, editedPath, baseVersion, strings.Join(lines, "\n"))
		if saveChange(fmt.Sprint("editor-", edit%4), put); !isLoser {
			version = position
		}
		routes = append(routes, fmt.Sprintf("/v1/files/%s?at=%d", editedPath, position),
			fmt.Sprintf("/v1/history/%d/files/%s", position, editedPath))
	}
	sendRequest(t, http.MethodPut, server+"/v1/tags/"+r.tagName, `{"position":3}`)
	return routes
}

// killGateway leaves the segments of the gateway's agents open.
func killGateway(t *testing.T, directory string) {
	text, err := os.ReadFile(filepath.Join(directory, "nodes.json"))
	require.NoError(t, err)
	var nodes []struct {
		Name string
		PID  int
	}
	require.NoError(t, json.Unmarshal(text, &nodes))
	for _, node := range nodes {
		if node.Name == "gateway-1" {
			require.NoError(t, syscall.Kill(node.PID, syscall.SIGKILL))
		}
	}
}

func TestRecordArchive(t *testing.T) {
	r := newRecorder(t)
	recorded := releases[*releaseCommit]
	stopDev := r.startDev(append([]string{"--log-servers", "6"}, recorded.devArguments...)...)
	routes := recorded.writeHistory(t, r.server)
	if recorded.hasRepository {
		recordRepository(r)
	}
	responses := map[string]string{}
	for _, route := range routes {
		responses[route] = summarizeResponse(t, r.server+route)
	}
	killGateway(t, r.directory)
	stopDev()
	r.writeJSON(responsesFile, responses)
	r.writeArchive(*releaseCommit)
}
