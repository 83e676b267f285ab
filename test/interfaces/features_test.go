package interfaces

import (
	"encoding/json"
	"fmt"
	"iter"
	"os"
	"path/filepath"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
)

// feature is one operation in each interface. In all of them, index counts the repetitions.
type feature struct {
	name    string
	isLarge bool
	callGo  func(index int) error
	// buildRequest is not timed.
	buildRequest func(index int) httpRequest
	// python is an expression; pythonSetup precedes all its repetitions.
	python, pythonSetup string
	// command is the CLI's arguments, with INDEX for the index. It is empty if there is no such command.
	command string
}

type httpRequest struct {
	method, target string
	body           []byte
}

func newGet(format string, arguments ...any) func(int) httpRequest {
	return func(int) httpRequest { return httpRequest{"GET", fmt.Sprintf(format, arguments...), nil} }
}

func getError[T any](_ T, err error) error { return err }

func drainElements[T any](elements iter.Seq2[T, error]) error {
	for _, err := range elements {
		if err != nil {
			return err
		}
	}
	return nil
}

func (f *fixture) listFeatures() []feature {
	const smallPath, smallDirectory, largeDirectory = "bench/module0/component0/package0/file0.go",
		"bench/module0/component0/package0", "bench"
	return []feature{
		{
			name: "head", callGo: func(int) error { return getError(f.store.GetHead(f.ctx)) },
			buildRequest: newGet("/v1/head"), python: "client.get_head()", command: "head",
		},
		{
			name: "status", callGo: func(int) error { return getError(f.store.GetStatus(f.ctx)) },
			buildRequest: newGet("/v1/status"), python: "client.get_status()", command: "status",
		},
		{
			name: "set a tag", callGo: func(int) error { return f.store.SetTag(f.ctx, "tag", 1) },
			buildRequest: func(int) httpRequest { return httpRequest{"PUT", "/v1/tags/tag", []byte(`{"position":1}`)} },
			python:       "client.set_tag('tag', 1)", command: "tag tag 1",
		},
		f.newRead("read 4 KiB", smallPath, false), f.newRead("read 100 MiB", largePath, true),
		f.newListing("list 50 files", smallDirectory, false), f.newListing("list 50,000 files", largeDirectory, true),
		f.newTreeRead("read 50 files", smallDirectory, false), f.newTreeRead("read 50,000 files", largeDirectory, true),
		f.newDiff("diff over 50 changes", 50, false), f.newDiff("diff over 50,000 changes", 50_000, true),
		f.newHistory("history of 50 changes", 50, false), f.newHistory("history of 50,000 changes", 50_000, true),
		f.newSave("save 4 KiB", 1, 4<<10), f.newSave("save 100 MiB", 1, 100<<20), f.newSave("save 10,000 files of 4 KiB", 10_000, 4<<10),
		{
			name: "query an outcome", callGo: func(int) error { return getError(f.store.GetReceipt(f.ctx, "python", 1)) },
			buildRequest: newGet("/v1/agents/python/changes/1"), python: "client.get_receipt('python', 1)", command: "outcome python 1",
		},
	}
}

func (f *fixture) newRead(name, path string, isLarge bool) feature {
	return feature{
		name: name, isLarge: isLarge, callGo: func(int) error { return getError(f.store.ReadFile(f.ctx, path)) },
		buildRequest: newGet("/v1/files/%s", path), python: fmt.Sprintf("client.read_file(%q)", path), command: "cat " + path,
	}
}

func (f *fixture) newListing(name, prefix string, isLarge bool) feature {
	return feature{
		name: name, isLarge: isLarge, callGo: func(int) error { return drainElements(f.snapshot.ListFiles(f.ctx, prefix)) },
		buildRequest: newGet("/v1/tree?prefix=%s", prefix), python: fmt.Sprintf("drain(client.list_files(%q))", prefix), command: "ls " + prefix,
	}
}

func (f *fixture) newTreeRead(name, prefix string, isLarge bool) feature {
	return feature{
		name: name, isLarge: isLarge, callGo: func(int) error { return drainElements(f.snapshot.ReadTree(f.ctx, prefix)) },
		buildRequest: newGet("/v1/archive?prefix=%s", prefix), python: fmt.Sprintf("drain(client.read_tree(%q))", prefix),
		command: "archive " + prefix,
	}
}

func (f *fixture) newDiff(name string, changeCount uint64, isLarge bool) feature {
	from, to := f.snapshot.Position()-changeCount, f.snapshot.Position()
	return feature{
		name: name, isLarge: isLarge,
		callGo:       func(int) error { return drainElements(f.store.NewSnapshot(from).ListDifferences(f.ctx, to, "")) },
		buildRequest: newGet("/v1/diff?from=%d&to=%d", from, to),
		python:       fmt.Sprintf("drain(client.list_differences(%d, %d))", from, to), command: fmt.Sprintf("diff %d %d", from, to),
	}
}

func (f *fixture) newHistory(name string, changeCount uint64, isLarge bool) feature {
	from, to := f.snapshot.Position()-changeCount+1, f.snapshot.Position()
	return feature{
		name: name, isLarge: isLarge,
		callGo: func(int) error {
			return drainElements(f.store.ListHistory(f.ctx, client.HistoryFilter{From: from, To: to}))
		},
		buildRequest: newGet("/v1/history?from=%d&to=%d", from, to),
		python:       fmt.Sprintf("drain(client.list_history(%d, %d))", from, to), command: fmt.Sprintf("log --from %d --to %d", from, to),
	}
}

// newSave creates fileCount new files in each repetition.
func (f *fixture) newSave(name string, fileCount, fileSize int) feature {
	content, source := f.text[:fileSize], filepath.Join(f.b.TempDir(), "content")
	require.NoError(f.b, os.WriteFile(source, content, 0o644))
	directory := fmt.Sprintf("saves/%d-%d", fileCount, fileSize)
	save := feature{
		name: name, isLarge: fileCount*fileSize > 1<<20,
		pythonSetup: fmt.Sprintf("agent, content = client.open_agent('python'), open(%q, 'rb').read()", source),
		python: fmt.Sprintf("agent.save([Operation('put', f'%s/python{index}/{file}', content, 0) for file in range(%d)])",
			directory, fileCount),
	}
	if fileCount == 1 {
		save.command = fmt.Sprintf("put %s/cliINDEX %s", directory, source)
	}
	save.callGo = func(index int) error {
		var files []client.Operation
		for file := range fileCount {
			files = append(files, client.Put(fmt.Sprintf("%s/go%d/%d", directory, index, file), content, client.Base{}))
		}
		return getError(f.agent.Save(f.ctx, client.Change{Files: files}))
	}
	save.buildRequest = func(index int) httpRequest {
		var files []map[string]any
		for file := range fileCount {
			files = append(files, map[string]any{
				"op": "put", "path": fmt.Sprintf("%s/http%d/%d", directory, index, file), "base_version": 0, "content": string(content),
			})
		}
		body, err := json.Marshal(map[string]any{"epoch": 1, "files": files})
		require.NoError(f.b, err)
		f.httpSequence++
		return httpRequest{"PUT", fmt.Sprintf("/v1/agents/http/changes/%d", f.httpSequence), body}
	}
	return save
}
