// Package treemerge runs three-way merges of git trees with `git merge-tree`, without changing the user's repository.
package treemerge

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/civet-labs/cutlog/internal/tools/git/gitformat"
	"github.com/civet-labs/cutlog/internal/tools/git/gitrepo"
)

// fast-import can only create commits on a ref.
const commitHeader = "commit refs/scratch\nmark :%d\ncommitter cutlog <cutlog@localhost> 0 +0000\ndata 0\n"

const directoryPrefix = "cutlog-merge-"

// Workspace is a temporary repository that borrows the objects of a source repository. It has none of the user's
// configuration, so no merge driver or hook runs, and it never fetches by itself. It is not safe for concurrent use.
type Workspace struct {
	*gitrepo.Repository
	Format    gitformat.ObjectFormat
	EmptyTree string
	source    *gitrepo.Repository
	// promisorRemotes supply the objects that a partial clone lacks.
	promisorRemotes []string
	directory       string
	// lock is held on directory from before the repository exists.
	lock *os.File
}

// OpenWorkspace returns a workspace that the caller must close.
func OpenWorkspace(ctx context.Context, source *gitrepo.Repository, format gitformat.ObjectFormat) (*Workspace, error) {
	removeAbandonedWorkspaces()
	directory, err := os.MkdirTemp("", directoryPrefix)
	if err != nil {
		return nil, err
	}
	if directory, err = filepath.Abs(directory); err != nil {
		return nil, err
	}
	workspace := &Workspace{
		Repository: gitrepo.NewIsolated(directory), Format: format, EmptyTree: format.ComputeObjectID("tree", nil),
		source: source, directory: directory,
	}
	if err := workspace.initRepository(ctx); err != nil {
		workspace.Close()
		return nil, fmt.Errorf("create a temporary repository in %s: %w", directory, err)
	}
	return workspace, nil
}

// lockDirectory takes a lock that ends when the file is closed, or with the process.
func lockDirectory(directory string) (*os.File, error) {
	file, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// removeAbandonedWorkspaces deletes what killed processes have left. A failure only leaves it to the next call.
func removeAbandonedWorkspaces() {
	entries, _ := os.ReadDir(os.TempDir())
	for _, entry := range entries {
		directory := filepath.Join(os.TempDir(), entry.Name())
		if !entry.IsDir() || !strings.HasPrefix(entry.Name(), directoryPrefix) || !gitrepo.IsExistingPath(directory, ".git") {
			continue
		}
		if lock, err := lockDirectory(directory); err == nil {
			(&Workspace{directory: directory, lock: lock}).Close()
		}
	}
}

func (w *Workspace) initRepository(ctx context.Context) (err error) {
	if w.lock, err = lockDirectory(w.directory); err != nil {
		return err
	}
	formatName := map[gitformat.ObjectFormat]string{gitformat.SHA1: "sha1", gitformat.SHA256: "sha256"}[w.Format]
	_, initErr := w.RunGit(ctx, "init", "--quiet", "--template=", "--object-format="+formatName)
	objectsPath, objectsErr := w.source.GetPath(ctx, "objects")
	shallowPath, shallowErr := w.source.GetPath(ctx, "shallow")
	if err := cmp.Or(initErr, objectsErr, shallowErr); err != nil {
		return err
	}
	boundary, err := os.ReadFile(shallowPath)
	if err == nil {
		err = os.WriteFile(filepath.Join(w.directory, ".git/shallow"), boundary, 0o600)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := os.Mkdir(filepath.Join(w.directory, attributesDirectory), 0o700); err != nil {
		return err
	}
	if w.promisorRemotes, err = w.source.ListPromisorRemotes(ctx); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(w.directory, ".git/objects/info/alternates"), []byte(gitformat.QuotePath(objectsPath)+"\n"), 0o600)
}

// Close deletes the repository.
func (w *Workspace) Close() {
	_ = os.RemoveAll(w.directory) // it is in the temporary directory
	w.lock.Close()
}

// writeObjects returns what fast-import prints for the commands of writeCommands.
func (w *Workspace) writeObjects(ctx context.Context, writeCommands func(*bufio.Writer) error) (string, error) {
	return w.RunFastImport(ctx, "refs/scratch", writeCommands, "--force", "--depth=0")
}

// WriteBlobs calls produce, whose argument stores a blob and returns its id. The blobs are readable once WriteBlobs has returned.
func (w *Workspace) WriteBlobs(ctx context.Context, produce func(writeBlob func(content []byte) string) error) error {
	_, err := w.writeObjects(ctx, func(stream *bufio.Writer) error {
		return produce(func(content []byte) string {
			fmt.Fprintf(stream, "blob\ndata %d\n", len(content))
			_, _ = stream.Write(content) // Flush returns the error
			return w.Format.ComputeObjectID("blob", content)
		})
	})
	return err
}

// EditTree returns tree with files in place of its own. A file with mode 0 is a deletion, which leaves a directory at its path as it is.
// Any other file replaces whatever collides with it.
func (w *Workspace) EditTree(ctx context.Context, tree string, files []gitrepo.File) (string, error) {
	if len(files) == 0 {
		return tree, nil
	}
	var deletedPaths []string
	for _, file := range files {
		if file.Mode == 0 {
			deletedPaths = append(deletedPaths, file.Path)
		}
	}
	deleted, err := w.FindFiles(ctx, tree, deletedPaths)
	if err := cmp.Or(err, w.FetchFiles(ctx, files)); err != nil {
		return "", err
	}
	output, err := w.writeObjects(ctx, func(stream *bufio.Writer) error {
		w.writeCommit(stream, 1, tree, "")
		for path := range deleted {
			fmt.Fprintf(stream, "D %s\n", gitformat.QuotePath(path))
		}
		for _, file := range files {
			if file.Mode != 0 {
				fmt.Fprintf(stream, "M %s %s %s\n", gitformat.FormatMode(file.Mode), file.ObjectID, gitformat.QuotePath(file.Path))
			}
		}
		fmt.Fprint(stream, "\nls :1 \"\"\n")
		return nil
	})
	if fields := strings.Fields(output); len(fields) == 3 { // "040000 tree ID"
		return fields[2], err
	}
	return "", cmp.Or(err, fmt.Errorf("git fast-import printed %q, expected a tree entry", output))
}

// writeCommit starts a commit of tree. parentCommand is empty for the first one of a stream.
func (w *Workspace) writeCommit(stream *bufio.Writer, mark int, tree, parentCommand string) {
	fmt.Fprintf(stream, commitHeader+"%sdeleteall\n", mark, parentCommand)
	if tree != w.EmptyTree {
		fmt.Fprintf(stream, "M 040000 %s \"\"\n", tree)
	}
}

// FindFiles returns the files of tree at paths, without their sizes.
func (w *Workspace) FindFiles(ctx context.Context, tree string, paths []string) (map[string]gitrepo.File, error) {
	return gitrepo.Tree{Repository: w.Repository, ID: tree}.FindFiles(ctx, paths)
}

// SetAttributes writes the .gitattributes files of contents, keyed by path, for all later merges.
func (w *Workspace) SetAttributes(contents map[string][]byte) error {
	root, err := os.OpenRoot(w.directory)
	if err != nil {
		return err
	}
	defer root.Close()
	for path, content := range contents {
		path = filepath.Join(attributesDirectory, path)
		if err := cmp.Or(root.MkdirAll(filepath.Dir(path), 0o700), root.WriteFile(path, content, 0o600)); err != nil {
			return err
		}
	}
	return nil
}
