// Package gitbridge imports trees from git and from plain directories, and
// exports positions as git commits. The git program does all repository access.
package gitbridge

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

const pipeBufferBytes = 256 << 10

// locationVariables would make git use another repository than the one that the user named, or other paths in it.
var locationVariables = []string{
	"GIT_DIR", "GIT_WORK_TREE", "GIT_COMMON_DIR", "GIT_INDEX_FILE", "GIT_OBJECT_DIRECTORY", "GIT_NAMESPACE", "GIT_CEILING_DIRECTORIES",
	"GIT_GRAFT_FILE", "GIT_SHALLOW_FILE", "GIT_QUARANTINE_PATH",
	"GIT_LITERAL_PATHSPECS", "GIT_GLOB_PATHSPECS", "GIT_NOGLOB_PATHSPECS", "GIT_ICASE_PATHSPECS",
}

// globalOptions keep path bytes as they are, start no monitor program, flush the objects and refs that git writes, and
// make git's memory independent of the size of the repository's packs.
var globalOptions = []string{
	"--no-replace-objects", "-c", "core.ignoreCase=false", "-c", "core.precomposeUnicode=false", "-c", "core.fsmonitor=",
	"-c", "core.packedGitWindowSize=32m", "-c", "core.packedGitLimit=256m", "-c", "core.fsync=objects,reference",
}

// repository runs git in one repository. User text reaches git only as the working
// directory, on standard input, or behind "--" or a fixed prefix, so it is never an option.
type repository struct {
	directory string
}

func isExistingPath(elements ...string) bool {
	_, err := os.Stat(filepath.Join(elements...))
	return err == nil
}

// isRepository reports whether directory is the top of a working tree, or a bare repository.
func isRepository(directory string) bool {
	return isExistingPath(directory, ".git") ||
		isExistingPath(directory, "HEAD") && isExistingPath(directory, "objects") && isExistingPath(directory, "refs")
}

func openRepository(directory string) (*repository, error) {
	if !isRepository(directory) {
		return nil, fmt.Errorf("%s is not the top directory of a git repository", directory)
	}
	resolved, err := resolveDirectory(directory)
	return &repository{resolved}, err
}

func resolveDirectory(directory string) (string, error) {
	absolute, err := filepath.Abs(directory)
	if err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(absolute)
}

// process is a running git command.
type process struct {
	name    string
	command *exec.Cmd
	stdin   io.WriteCloser
	stdout  *bufio.Reader
	stderr  bytes.Buffer
	cancel  context.CancelFunc
}

func (r *repository) startGit(ctx context.Context, arguments ...string) (*process, error) {
	ctx, cancel := context.WithCancel(ctx)
	command := exec.CommandContext(ctx, "git", slices.Concat(globalOptions, arguments)...)
	command.Dir = r.directory
	command.Env = append(slices.DeleteFunc(os.Environ(), func(variable string) bool {
		name, _, _ := strings.Cut(variable, "=")
		return slices.Contains(locationVariables, name)
	}), "GIT_CEILING_DIRECTORIES="+filepath.Dir(r.directory), "GIT_LITERAL_PATHSPECS=1", "LC_ALL=C")
	started := &process{name: "git " + arguments[0], command: command, cancel: cancel}
	command.Stderr = &started.stderr
	stdin, stdinErr := command.StdinPipe()
	stdout, stdoutErr := command.StdoutPipe()
	err := errors.Join(stdinErr, stdoutErr)
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		cancel()
		return nil, fmt.Errorf("start %s: %w", started.name, err)
	}
	started.stdin, started.stdout = stdin, bufio.NewReaderSize(stdout, pipeBufferBytes)
	return started, nil
}

// waitForExit closes standard input, and returns the remaining output.
func (p *process) waitForExit() (string, error) {
	defer p.cancel()
	p.stdin.Close()
	output, readErr := io.ReadAll(p.stdout)
	if err := p.command.Wait(); err != nil {
		return "", fmt.Errorf("%s: %w: %s", p.name, err, bytes.TrimSpace(p.stderr.Bytes()))
	}
	return strings.TrimSuffix(string(output), "\n"), readErr
}

// Close kills the process unless it has exited.
func (p *process) Close() {
	p.cancel()
	_ = p.command.Wait() // the kill is the cause of any error
}

func (r *repository) runGit(ctx context.Context, arguments ...string) (string, error) {
	started, err := r.startGit(ctx, arguments...)
	if err != nil {
		return "", err
	}
	return started.waitForExit()
}

// streamFields runs git with input, and yields the NUL-terminated fields of its output.
func (r *repository) streamFields(ctx context.Context, input string, arguments ...string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		started, err := r.startGit(ctx, arguments...)
		if err != nil {
			yield("", err)
			return
		}
		defer started.Close()
		go func() {
			_, _ = io.WriteString(started.stdin, input) // waitForExit reports a dead process
			started.stdin.Close()
		}()
		for field, err := started.stdout.ReadString(0); err == nil; field, err = started.stdout.ReadString(0) {
			if !yield(field[:len(field)-1], nil) {
				return
			}
		}
		if _, err := started.waitForExit(); err != nil {
			yield("", err)
		}
	}
}

// resolveCommit returns the id of the commit that revision names, or "" if it names none.
func (r *repository) resolveCommit(ctx context.Context, revision string) (string, error) {
	return r.describeObject(ctx, revision+"^{commit}", "%(objectname)")
}

// describeObject returns one `git cat-file` field of the object that revision names, or "" if it names none.
func (r *repository) describeObject(ctx context.Context, revision, field string) (string, error) {
	if strings.ContainsAny(revision, "\n\x00") {
		return "", nil
	}
	started, err := r.startGit(ctx, "cat-file", "--batch-check="+field)
	if err != nil {
		return "", err
	}
	_, _ = io.WriteString(started.stdin, revision+"\n") // waitForExit reports a dead process
	output, err := started.waitForExit()
	if strings.Contains(output, " ") { // "REVISION missing" or "REVISION ambiguous"
		return "", nil
	}
	return output, err
}

// findMergeBase returns "" if the commits are unrelated, or if the repository lacks otherCommit.
func (r *repository) findMergeBase(ctx context.Context, commit, otherCommit string) (string, error) {
	if resolved, err := r.resolveCommit(ctx, otherCommit); err != nil || resolved == "" {
		return "", err
	}
	return r.queryGit(ctx, "merge-base", commit, otherCommit)
}

// hasAncestor is true for s.commit itself, and false for a commit that the repository lacks.
func (s commitSource) hasAncestor(ctx context.Context, commit string) (bool, error) {
	mergeBase, err := s.findMergeBase(ctx, s.commit, commit)
	return mergeBase != "" && mergeBase == commit, err
}

// queryGit is runGit for a command whose exit code 1 means that there is no result.
func (r *repository) queryGit(ctx context.Context, arguments ...string) (string, error) {
	output, err := r.runGit(ctx, arguments...)
	if exitError := new(exec.ExitError); errors.As(err, &exitError) && exitError.ExitCode() == 1 {
		return "", nil
	}
	return output, err
}

// objectReader reads objects from one `git cat-file` process. It is not safe for concurrent use.
type objectReader struct {
	*process
}

func (r *repository) openObjectReader(ctx context.Context) (*objectReader, error) {
	started, err := r.startGit(ctx, "cat-file", "--batch")
	return &objectReader{started}, err
}

// readObjects calls visit with the content of each object, in order. After an error, only Close may be called.
func (o *objectReader) readObjects(objectIDs []string, visit func(index int, content []byte)) error {
	if len(objectIDs) == 0 {
		return nil
	}
	// Writing concurrently avoids a deadlock on full pipes. A failed write shows as a failed read.
	go func() { _, _ = io.WriteString(o.stdin, strings.Join(objectIDs, "\n")+"\n") }()
	for index, objectID := range objectIDs {
		header, err := o.stdout.ReadString('\n')
		if err != nil {
			_, exitErr := o.waitForExit()
			return fmt.Errorf("read git object %s: %w", objectID, errors.Join(exitErr, err))
		}
		size, err := strconv.Atoi(strings.TrimSpace(header[strings.LastIndexByte(header, ' ')+1:]))
		if err != nil {
			return fmt.Errorf("read git object: %s", strings.TrimSpace(header))
		}
		content := make([]byte, size+len("\n"))
		if _, err := io.ReadFull(o.stdout, content); err != nil {
			return fmt.Errorf("read git object %s: %w", objectID, err)
		}
		visit(index, content[:size])
	}
	return nil
}
