// Package gitrepo reads and writes a git repository. The git program does all repository access.
package gitrepo

import (
	"bufio"
	"bytes"
	"cmp"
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

	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// PipeBufferBytes is the size of a buffer on a pipe to or from git.
const PipeBufferBytes = 256 << 10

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

// Repository runs git in one repository. User text reaches git only as the working
// directory, on standard input, or behind "--" or a fixed prefix, so it is never an option.
type Repository struct {
	Directory string
	// options precede the subcommand.
	options []string
	// isIsolated hides the user's configuration and git variables.
	isIsolated bool
}

// NewIsolated returns a repository in directory, for temporary objects. Git reads none of the user's configuration there.
func NewIsolated(directory string) *Repository {
	options := []string{"-c", "core.fsync=none", "-c", "core.compression=0", "-c", "fastimport.unpackLimit=0"}
	return &Repository{Directory: directory, options: options, isIsolated: true}
}

// WithOptions returns a copy that also passes options, which precede the subcommand, to git.
func (r Repository) WithOptions(options ...string) *Repository {
	r.options = slices.Concat(r.options, options)
	return &r
}

func (r *Repository) buildEnvironment() []string {
	environment := append(slices.DeleteFunc(os.Environ(), func(variable string) bool {
		name, _, _ := strings.Cut(variable, "=")
		return slices.Contains(locationVariables, name) || r.isIsolated && strings.HasPrefix(name, "GIT_") && name != "GIT_EXEC_PATH"
	}), "GIT_CEILING_DIRECTORIES="+filepath.Dir(r.Directory), "GIT_LITERAL_PATHSPECS=1", "LC_ALL=C")
	if r.isIsolated {
		environment = append(environment, "GIT_DIR="+filepath.Join(r.Directory, ".git"),
			"HOME="+r.Directory, "XDG_CONFIG_HOME="+r.Directory, "GIT_CONFIG_NOSYSTEM=1", "GIT_ATTR_NOSYSTEM=1")
	}
	return environment
}

// IsExistingPath reports whether the joined elements name a file or directory.
func IsExistingPath(elements ...string) bool {
	_, err := os.Stat(filepath.Join(elements...))
	return err == nil
}

// IsRepository reports whether directory is the top of a working tree, or a bare repository.
func IsRepository(directory string) bool {
	return IsExistingPath(directory, ".git") ||
		IsExistingPath(directory, "HEAD") && IsExistingPath(directory, "objects") && IsExistingPath(directory, "refs")
}

// Open fails unless IsRepository(directory).
func Open(directory string) (*Repository, error) {
	if !IsRepository(directory) {
		return nil, fmt.Errorf("%s is not the top directory of a git repository", directory)
	}
	resolved, err := localfs.ResolveDirectory(directory)
	return &Repository{Directory: resolved}, err
}

// Process is a running git command.
type Process struct {
	name    string
	command *exec.Cmd
	Stdin   io.WriteCloser
	Stdout  *bufio.Reader
	Stderr  bytes.Buffer
	cancel  context.CancelFunc
}

// StartGit starts a subcommand. The caller must call WaitForExit or Close.
func (r *Repository) StartGit(ctx context.Context, arguments ...string) (*Process, error) {
	ctx, cancel := context.WithCancel(ctx)
	command := exec.CommandContext(ctx, "git", slices.Concat(globalOptions, r.options, arguments)...)
	command.Dir, command.Env = r.Directory, r.buildEnvironment()
	started := &Process{name: "git " + arguments[0], command: command, cancel: cancel}
	command.Stderr = &started.Stderr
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
	started.Stdin, started.Stdout = stdin, bufio.NewReaderSize(stdout, PipeBufferBytes)
	return started, nil
}

// WaitForExit closes standard input, and returns the remaining output, even with an error.
func (p *Process) WaitForExit() (string, error) {
	defer p.cancel()
	p.Stdin.Close()
	output, readErr := io.ReadAll(p.Stdout)
	if err := p.command.Wait(); err != nil {
		readErr = fmt.Errorf("%s: %w: %s", p.name, err, bytes.TrimSpace(p.Stderr.Bytes()))
	}
	return strings.TrimSuffix(string(output), "\n"), readErr
}

// Close kills the process unless it has exited.
func (p *Process) Close() {
	p.cancel()
	_ = p.command.Wait() // the kill is the cause of any error
}

// RunGit returns the output of a subcommand, without its final newline.
func (r *Repository) RunGit(ctx context.Context, arguments ...string) (string, error) {
	return r.RunGitWithInput(ctx, "", arguments...)
}

// RunGitWithInput is RunGit with standard input.
func (r *Repository) RunGitWithInput(ctx context.Context, input string, arguments ...string) (string, error) {
	started, err := r.StartGit(ctx, arguments...)
	if err != nil {
		return "", err
	}
	go started.writeInput(input)
	output, readErr := io.ReadAll(started.Stdout)
	_, err = started.WaitForExit()
	return strings.TrimSuffix(string(output), "\n"), cmp.Or(err, readErr)
}

// RunFastImport returns what `git fast-import` prints for the commands of writeCommands. scratchRef, which they commit to, is not created.
func (r *Repository) RunFastImport(
	ctx context.Context, scratchRef string, writeCommands func(*bufio.Writer) error, options ...string,
) (string, error) {
	importer, err := r.StartGit(ctx, append([]string{"fast-import", "--quiet", "--done"}, options...)...)
	if err != nil {
		return "", err
	}
	defer importer.Close()
	stream := bufio.NewWriterSize(importer.Stdin, PipeBufferBytes)
	if err := writeCommands(stream); err != nil {
		return "", err
	}
	fmt.Fprintf(stream, "reset %s\n\ndone\n", scratchRef)
	flushErr := stream.Flush()
	output, err := importer.WaitForExit()
	return output, cmp.Or(err, flushErr)
}

func (p *Process) writeInput(input string) {
	_, _ = io.WriteString(p.Stdin, input) // WaitForExit reports a dead process
	p.Stdin.Close()
}

// GetExitCode returns the exit code of the git process that caused err, or -1.
func GetExitCode(err error) int {
	if exitError, isExit := errors.AsType[*exec.ExitError](err); isExit {
		return exitError.ExitCode()
	}
	return -1
}

// StreamFields runs git with input, and yields the NUL-terminated fields of its output.
func (r *Repository) StreamFields(ctx context.Context, input string, arguments ...string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		started, err := r.StartGit(ctx, arguments...)
		if err != nil {
			yield("", err)
			return
		}
		defer started.Close()
		go started.writeInput(input)
		for field, err := started.Stdout.ReadString(0); err == nil; field, err = started.Stdout.ReadString(0) {
			if !yield(field[:len(field)-1], nil) {
				return
			}
		}
		if _, err := started.WaitForExit(); err != nil {
			yield("", err)
		}
	}
}

// ResolveCommit returns the id of the commit that revision names, or "" if it names none.
func (r *Repository) ResolveCommit(ctx context.Context, revision string) (string, error) {
	return r.DescribeObject(ctx, revision+"^{commit}", "%(objectname)")
}

// DescribeObject returns one `git cat-file` field of the object that revision names, or "" if it names none.
func (r *Repository) DescribeObject(ctx context.Context, revision, field string) (string, error) {
	if strings.ContainsAny(revision, "\n\x00") {
		return "", nil
	}
	output, err := r.RunGitWithInput(ctx, revision+"\n", "cat-file", "--batch-check="+field)
	if strings.Contains(output, " ") { // "REVISION missing" or "REVISION ambiguous"
		return "", nil
	}
	return output, err
}

// FindMergeBase returns "" if the commits are unrelated, or if the repository lacks otherCommit.
func (r *Repository) FindMergeBase(ctx context.Context, commit, otherCommit string) (string, error) {
	if resolved, err := r.ResolveCommit(ctx, otherCommit); err != nil || resolved == "" {
		return "", err
	}
	return r.QueryGit(ctx, "merge-base", commit, otherCommit)
}

// QueryGit is RunGit for a command whose exit code 1 means that there is no result.
func (r *Repository) QueryGit(ctx context.Context, arguments ...string) (string, error) {
	output, err := r.RunGit(ctx, arguments...)
	if GetExitCode(err) == 1 {
		return "", nil
	}
	return output, err
}

// ObjectReader reads objects from one `git cat-file` process. It is not safe for concurrent use.
type ObjectReader struct {
	*Process
}

// OpenObjectReader returns a reader that the caller must close.
func (r *Repository) OpenObjectReader(ctx context.Context) (*ObjectReader, error) {
	started, err := r.StartGit(ctx, "cat-file", "--batch")
	return &ObjectReader{started}, err
}

// ReadObjects calls visit with the content of each object, in order. After an error, only Close may be called.
func (o *ObjectReader) ReadObjects(objectIDs []string, visit func(index int, content []byte)) error {
	if len(objectIDs) == 0 {
		return nil
	}
	// Writing concurrently avoids a deadlock on full pipes. A failed write shows as a failed read.
	go func() { _, _ = io.WriteString(o.Stdin, strings.Join(objectIDs, "\n")+"\n") }()
	for index, objectID := range objectIDs {
		header, err := o.Stdout.ReadString('\n')
		if err != nil {
			_, exitErr := o.WaitForExit()
			return fmt.Errorf("read git object %s: %w", objectID, errors.Join(exitErr, err))
		}
		size, err := strconv.Atoi(strings.TrimSpace(header[strings.LastIndexByte(header, ' ')+1:]))
		if err != nil {
			return fmt.Errorf("read git object: %s", strings.TrimSpace(header))
		}
		content := make([]byte, size+len("\n"))
		if _, err := io.ReadFull(o.Stdout, content); err != nil {
			return fmt.Errorf("read git object %s: %w", objectID, err)
		}
		visit(index, content[:size])
	}
	return nil
}
