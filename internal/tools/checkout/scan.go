package checkout

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/gitignore"
	"github.com/civet-labs/cutlog/internal/tools/checkout/pathrules"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

const reasonOutsidePrefixes = "it is outside the checkout's prefixes"

// scanner compares the directory with the records, one goroutine for each subdirectory up to a limit.
type scanner struct {
	*Checkout
	group    *errgroup.Group
	prefixes []string
	// selectedPaths limit the scan to these files and directories, unless there are none.
	selectedPaths []string
	// includedPaths are files and directories that are scanned even if they are withheld.
	includedPaths []string
	// conflicts and markerLabels are their buckets.
	conflicts, markerLabels map[string]string
	// conflictPaths and newlyIgnoredPaths include the directories above their files.
	conflictPaths, newlyIgnoredPaths map[string]bool
	withheld                         *withheldSet
	startTime                        uint64

	mutex   sync.Mutex
	changes LocalChanges
	// refreshed are the records of unedited files whose signature has changed.
	refreshed map[string]record
}

// trackedChildren are the records directly inside a directory, and its subdirectories that hold records.
type trackedChildren struct {
	files        map[string]record
	directories  map[string]bool
	hasLazyFiles bool
}

func (t *trackedChildren) isEmpty() bool {
	return len(t.files)+len(t.directories) == 0 && !t.hasLazyFiles
}

func (s *scanner) scanCheckout(ctx context.Context) error {
	s.group, ctx = errgroup.WithContext(ctx)
	s.group.SetLimit(workerCount)
	s.group.Go(func() error { return s.scanTree(ctx, pathrules.Scope{}.AddPatterns(s.withheld.rules.excludes)) })
	return s.group.Wait()
}

// scanTree passes subdirectories to idle workers. It does not recurse, so its descriptors do not grow with the depth.
func (s *scanner) scanTree(ctx context.Context, root pathrules.Scope) error {
	cursor := localfs.NewCursor(s.root)
	defer cursor.Close()
	for pending := []pathrules.Scope{root}; len(pending) > 0; {
		subdirectories, err := s.scanDirectory(ctx, cursor, pending[len(pending)-1])
		if err != nil {
			return err
		}
		for pending = append(pending[:len(pending)-1], subdirectories...); len(pending) > 1; pending = pending[1:] {
			if scope := pending[0]; !s.group.TryGo(func() error { return s.scanTree(ctx, scope) }) {
				break
			}
		}
	}
	return nil
}

func (c *Checkout) listTrackedChildren(directory string) (trackedChildren, error) {
	children := trackedChildren{files: map[string]record{}, directories: map[string]bool{}}
	prefix := []byte(localfs.JoinPath(directory, ""))
	err := c.viewState(func(state *transaction) (err error) {
		if children.hasLazyFiles = state.hasLazyFiles(directory); children.hasLazyFiles {
			state.addLazySubdirectories(prefix, children.directories)
		}
		cursor := state.records.Cursor()
		for key, value := cursor.Seek(prefix); err == nil && key != nil && bytes.HasPrefix(key, prefix); {
			name, _, isDirectory := strings.Cut(string(key[len(prefix):]), "/")
			if isDirectory {
				children.directories[name] = true
				key, value = cursor.Seek(slices.Concat(prefix, []byte(name), []byte{'/' + 1}))
			} else {
				children.files[name], err = decodeRecord(value)
				key, value = cursor.Next()
			}
		}
		return err
	})
	return children, err
}

// scanDirectory returns the subdirectories that have to be scanned.
func (s *scanner) scanDirectory(
	ctx context.Context, cursor *localfs.Cursor, scope pathrules.Scope,
) (subdirectories []pathrules.Scope, _ error) {
	tracked, err := s.listTrackedChildren(scope.Path)
	if err := errors.Join(err, ctx.Err()); err != nil {
		return nil, err
	}
	directory, err := cursor.OpenDirectory(scope.Path)
	if err != nil {
		return nil, fmt.Errorf("open %q: %w", scope.Path, err)
	}
	names, err := localfs.ListNames(directory)
	if err != nil {
		return nil, fmt.Errorf("list %q: %w", scope.Path, err)
	}
	if scope.Path != "" && tracked.isEmpty() && isRepository(directory, "") {
		s.addSkipped(scope.Path, "it is a nested git repository or checkout")
		return nil, nil
	}
	if err := s.loadIgnoreFile(directory, &scope); err != nil {
		return nil, err
	}
	for _, name := range names {
		path := localfs.JoinPath(scope.Path, name)
		if isRepositoryName(name) || len(s.selectedPaths) > 0 && !overlapsSelection(path, s.selectedPaths) {
			continue
		}
		if shouldEnter, err := s.scanChild(directory, name, &scope, tracked); err != nil {
			return nil, fmt.Errorf("read %q: %w", path, err)
		} else if shouldEnter {
			subdirectories = append(subdirectories, scope.EnterDirectory(path))
		}
	}
	for name, base := range tracked.files {
		s.addChange(LocalChange{Path: localfs.JoinPath(scope.Path, name), Kind: Deleted, base: base}, nil)
	}
	for name := range tracked.directories {
		if err := s.addDeletedDirectory(localfs.JoinPath(scope.Path, name)); err != nil {
			return nil, err
		}
	}
	return subdirectories, nil
}

// repositoryNames are the entries that make their directory a git repository or a checkout.
var repositoryNames = []string{".git", localfs.StateDirectory}

func isRepositoryName(name string) bool { return slices.Contains(repositoryNames, name) }

func (s *scanner) loadIgnoreFile(directory *os.Root, scope *pathrules.Scope) error {
	path := localfs.JoinPath(scope.Path, gitignore.FileName)
	content, err := localfs.ReadRegularFile(directory, gitignore.FileName)
	if err != nil {
		return fmt.Errorf("read %q: %w", path, err)
	}
	if content == nil {
		content = []byte(s.withheld.rules.ancestorFiles[path])
	}
	*scope = scope.AddPatterns(content)
	return nil
}

// scanChild removes from tracked what it finds to exist.
func (s *scanner) scanChild(directory *os.Root, name string, scope *pathrules.Scope, tracked trackedChildren) (shouldEnter bool, _ error) {
	path := localfs.JoinPath(scope.Path, name)
	info, err := directory.Lstat(name)
	if localfs.IsAbsent(err) || err == nil && !info.IsDir() && localfs.GetMode(info) == 0 {
		return false, nil
	} else if err != nil {
		return false, err
	}
	if base, isTracked := tracked.files[name]; isTracked && (!info.IsDir() || base.mode == client.ModeSubmodule) {
		delete(tracked.files, name)
		return false, s.compareFile(directory, path, info, &base)
	}
	isIgnored := scope.IsChildIgnored(path, info.IsDir())
	switch {
	case info.IsDir() && (tracked.directories[name] || s.conflictPaths[path]):
		delete(tracked.directories, name)
		return true, nil
	case s.isDeletedInStore(path):
		s.addNewFile(directory, path, info)
	case isIgnored && !s.newlyIgnoredPaths[path] && !isIncludedByName(s.includedPaths, path, info.IsDir()):
	case isReservedPath(name) || change.ValidatePath(name) != nil:
		s.addSkipped(path, "its name is reserved")
	case !s.isInsidePrefixes(path, info.IsDir()):
		s.addSkipped(path, reasonOutsidePrefixes)
	case isIgnored && !overlapsSelection(path, s.includedPaths):
		s.addSkipped(path, reasonNewlyIgnored)
	default:
		return s.scanUntrackedChild(directory, path, info)
	}
	return false, nil
}

// isIncludedByName reports whether includedPaths name the file at path itself, or something below the directory.
func isIncludedByName(includedPaths []string, path string, isDirectory bool) bool {
	return slices.ContainsFunc(includedPaths, func(included string) bool {
		return isDirectory && change.HasPrefix(included, path) || !isDirectory && included == path
	})
}

func (s *scanner) scanUntrackedChild(directory *os.Root, path string, info fs.FileInfo) (shouldEnter bool, _ error) {
	switch reason, err := s.withheld.findOmissionReason(path); {
	case err != nil:
		return false, err
	case reason != "" && !overlapsSelection(path, s.includedPaths):
		s.addSkipped(path, reason)
	case info.IsDir():
		return true, nil
	default:
		s.addNewFile(directory, path, info)
	}
	return false, nil
}

func (s *scanner) addNewFile(directory *os.Root, path string, info fs.FileInfo) {
	var content []byte
	if len(s.markerLabels) > 0 || s.conflicts[path] != "" {
		content, _ = localfs.ReadContent(directory, info.Name(), info) // a file that cannot be read cannot be saved either
	}
	s.addChange(LocalChange{Path: path, Kind: Added, Mode: localfs.GetMode(info), size: info.Size()}, content)
}

// isInsidePrefixes also accepts the directories on the way to a prefix.
func (s *scanner) isInsidePrefixes(path string, isDirectory bool) bool {
	return slices.ContainsFunc(s.prefixes, func(prefix string) bool {
		return isAtOrBelow(path, prefix) || isDirectory && isAtOrBelow(prefix, path)
	})
}

// compareFile compares the tracked file at path, which is the child of directory with the metadata info, with its base.
func (s *scanner) compareFile(directory *os.Root, path string, info fs.FileInfo, base *record) error {
	if info.IsDir() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.changes.submodules = append(s.changes.submodules, path)
		return nil
	}
	current := computeSignature(info)
	if localfs.GetMode(info) == base.mode && current == base.signature {
		return nil
	}
	// Writers are checked before the content: one that closes in between has then left its edit.
	current = current.discardIfRacy(s.startTime)
	if current != (signature{}) && info.Mode().IsRegular() && !localfs.WillWritesUpdateTimestamps(directory, info.Name()) {
		current = signature{}
	}
	local, err := inspectFile(directory, info.Name(), base)
	switch {
	case err != nil:
		return err
	case local.isAbsent():
		return errChangedDuringRead
	case local.fileState != base.fileState:
		s.addChange(LocalChange{Path: path, Kind: Modified, Mode: local.mode, base: *base, size: local.info.Size()}, local.content)
	default:
		s.refreshSignature(path, base, current)
	}
	return nil
}

func (s *scanner) refreshSignature(path string, base *record, current signature) {
	if current != base.signature {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.refreshed[path] = record{base.fileState, base.version, current}
	}
}

func (s *scanner) addDeletedDirectory(directory string) error {
	if len(s.selectedPaths) > 0 && !overlapsSelection(directory, s.selectedPaths) {
		return nil
	}
	prefix := []byte(directory + "/")
	return s.viewState(func(state *transaction) error {
		cursor := state.records.Cursor()
		for key, value := cursor.Seek(prefix); bytes.HasPrefix(key, prefix); key, value = cursor.Next() {
			base, err := decodeRecord(value)
			if err != nil {
				return err
			}
			s.addChange(LocalChange{Path: string(key), Kind: Deleted, base: base}, nil)
		}
		return nil
	})
}

func (s *scanner) isPathSelected(path string) bool {
	return len(s.selectedPaths) == 0 || isSelected(path, s.selectedPaths)
}

func (s *scanner) addChange(edit LocalChange, content []byte) {
	if !s.isPathSelected(edit.Path) && (edit.Kind != Deleted || !overlapsSelection(edit.Path, s.selectedPaths)) {
		return
	}
	edit.Conflict, edit.isNewFile = s.findConflict(&edit, content), edit.Kind == Added && !s.isDeletedInStore(edit.Path)
	if edit.Conflict == ConflictDeletedInStore && slices.Contains(s.listConflictOrigins(&edit, content), edit.Path) {
		edit.isNewFile = false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isPathSelected(edit.Path) {
		s.changes.Files = append(s.changes.Files, edit)
	} else {
		s.changes.replacedFiles = append(s.changes.replacedFiles, edit)
	}
}

func (s *scanner) addSkipped(path, reason string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.changes.Skipped = append(s.changes.Skipped, Omission{path, reason})
}
