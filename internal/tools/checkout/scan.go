package checkout

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/tools/diff/linediff"
	"github.com/civet-labs/cutlog/internal/tools/git/gitignore"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// excludeFile holds patterns for this checkout alone, like git's info/exclude.
const excludeFile = localfs.StateDirectory + "/exclude"

// scanner compares the directory with the records, one goroutine for each subdirectory up to a limit.
type scanner struct {
	*Checkout
	group    *errgroup.Group
	prefixes []string
	// selectedPaths limit the scan to these files and directories, unless there are none.
	selectedPaths []string
	// includedPaths are files and directories that are scanned even if they are withheld.
	includedPaths []string
	// conflicts, ancestorRules and withheld are their buckets, by path.
	conflicts, ancestorRules, withheld map[string]string
	startTime                          uint64

	mutex   sync.Mutex
	changes LocalChanges
	// refreshed are the records of unedited files whose signature has changed.
	refreshed map[string]record
}

// scanScope is a directory with the ignore rules that apply inside it.
type scanScope struct {
	path  string
	rules *gitignore.Rules
	// isIgnored directories are scanned only for their tracked files.
	isIgnored bool
}

func (s *scanScope) isChildIgnored(path string, isDirectory bool) bool {
	return s.isIgnored || s.rules.IsIgnored(path, isDirectory)
}

// trackedChildren are the records directly inside a directory, and its subdirectories that hold records.
type trackedChildren struct {
	files       map[string]record
	directories map[string]bool
}

func (s *scanner) scanCheckout(ctx context.Context) error {
	excludes, err := s.readExcludeFile()
	if err != nil {
		return err
	}
	s.group, ctx = errgroup.WithContext(ctx)
	s.group.SetLimit(workerCount)
	s.group.Go(func() error {
		return s.scanDirectory(ctx, s.root, scanScope{rules: (*gitignore.Rules)(nil).Extend("", excludes)})
	})
	return s.group.Wait()
}

func (c *Checkout) listTrackedChildren(directory string) (trackedChildren, error) {
	children := trackedChildren{map[string]record{}, map[string]bool{}}
	prefix := []byte(localfs.JoinPath(directory, ""))
	return children, c.viewState(func(state *transaction) (err error) {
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
}

func (s *scanner) scanDirectory(ctx context.Context, directory *os.Root, scope scanScope) error {
	tracked, err := s.listTrackedChildren(scope.path)
	if err := errors.Join(err, ctx.Err()); err != nil {
		return err
	}
	names, err := localfs.ListNames(directory)
	if err != nil {
		return fmt.Errorf("list %q: %w", scope.path, err)
	}
	if scope.path != "" && len(tracked.files)+len(tracked.directories) == 0 && slices.ContainsFunc(names, isRepositoryName) {
		s.addSkipped(scope.path, "it is a nested git repository or checkout")
		return nil
	}
	if err := s.loadIgnoreFile(directory, &scope); err != nil {
		return err
	}
	for _, name := range names {
		if isRepositoryName(name) || len(s.selectedPaths) > 0 && !overlapsSelection(localfs.JoinPath(scope.path, name), s.selectedPaths) {
			continue
		}
		if err := s.scanChild(ctx, directory, name, &scope, tracked); err != nil {
			return err
		}
	}
	for name, base := range tracked.files {
		s.addChange(LocalChange{Path: localfs.JoinPath(scope.path, name), Kind: Deleted, baseVersion: base.version})
	}
	for name := range tracked.directories {
		if err := s.addDeletedDirectory(localfs.JoinPath(scope.path, name)); err != nil {
			return err
		}
	}
	return nil
}

// repositoryNames are the entries that make their directory a git repository or a checkout.
var repositoryNames = []string{".git", localfs.StateDirectory}

func isRepositoryName(name string) bool { return slices.Contains(repositoryNames, name) }

func (s *scanner) loadIgnoreFile(directory *os.Root, scope *scanScope) error {
	path := localfs.JoinPath(scope.path, gitignore.FileName)
	content, err := localfs.ReadRegularFile(directory, gitignore.FileName)
	if err != nil {
		return fmt.Errorf("read %q: %w", path, err)
	}
	if content == nil {
		content = []byte(s.ancestorRules[path])
	}
	scope.rules = scope.rules.Extend(scope.path, content)
	return nil
}

// scanChild removes from tracked what it finds to exist.
func (s *scanner) scanChild(ctx context.Context, directory *os.Root, name string, scope *scanScope, tracked trackedChildren) error {
	path := localfs.JoinPath(scope.path, name)
	if base, isTracked := tracked.files[name]; isTracked {
		local, err := inspectFile(directory, name, &base)
		if err != nil {
			return fmt.Errorf("read %q: %w", path, err)
		}
		if !local.isAbsent() {
			delete(tracked.files, name)
			s.compareFile(path, &base, &local)
			return nil
		}
	}
	info, err := directory.Lstat(name)
	if localfs.IsAbsent(err) {
		return nil
	} else if err != nil {
		return fmt.Errorf("read %q: %w", path, err)
	}
	isIgnored := scope.isChildIgnored(path, info.IsDir())
	switch {
	case info.IsDir() && tracked.directories[name]:
		delete(tracked.directories, name)
		return s.scanSubdirectory(ctx, directory, name, scanScope{path, scope.rules, isIgnored})
	case !info.IsDir() && localfs.GetMode(info) == 0, isIgnored && s.conflicts[path] == "":
		return nil
	case isReservedPath(name) || change.ValidatePath(name) != nil:
		s.addSkipped(path, "its name is reserved")
	case !s.isInsidePrefixes(path, info.IsDir()):
		s.addSkipped(path, "it is outside the checkout's prefixes")
	case s.conflicts[path] == "" && isWithheld(path, s.withheld) && !overlapsSelection(path, s.includedPaths):
		s.addSkipped(path, reasonWithheld)
	case info.IsDir():
		return s.scanSubdirectory(ctx, directory, name, scanScope{path, scope.rules, isIgnored})
	case s.conflicts[path] != "":
		local, err := inspectFile(directory, name, &record{})
		s.compareFile(path, &record{}, &local)
		return err
	default:
		s.addChange(LocalChange{Path: path, Kind: Added, Mode: localfs.GetMode(info), size: info.Size()})
	}
	return nil
}

// isInsidePrefixes also accepts the directories on the way to a prefix.
func (s *scanner) isInsidePrefixes(path string, isDirectory bool) bool {
	return slices.ContainsFunc(s.prefixes, func(prefix string) bool {
		return change.HasPrefix(path, prefix) || isDirectory && isAtOrBelow(prefix, path)
	})
}

func (s *scanner) scanSubdirectory(ctx context.Context, parent *os.Root, name string, scope scanScope) error {
	directory, err := localfs.OpenDirectory(parent, name)
	if err != nil {
		return fmt.Errorf("open %q: %w", scope.path, err)
	}
	scan := func() error {
		defer directory.Close()
		return s.scanDirectory(ctx, directory, scope)
	}
	if s.group.TryGo(scan) {
		return nil
	}
	return scan()
}

func (s *scanner) compareFile(path string, base *record, local *localFile) {
	if local.fileState != base.fileState {
		edit := LocalChange{Path: path, Kind: Modified, Mode: local.mode, baseVersion: base.version, size: local.info.Size()}
		if base.isAbsent() {
			edit.Kind = Added
		}
		edit.hasMarkers = s.conflicts[path] != "" && linediff.HasConflictMarkers(local.content)
		s.addChange(edit)
		return
	}
	if current := computeSignature(local.info).discardIfRacy(s.startTime); current != base.signature && base.mode != client.ModeSubmodule {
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
			s.addChange(LocalChange{Path: string(key), Kind: Deleted, baseVersion: base.version})
		}
		return nil
	})
}

func (s *scanner) isPathSelected(path string) bool {
	return len(s.selectedPaths) == 0 || isSelected(path, s.selectedPaths)
}

func (s *scanner) addChange(edit LocalChange) {
	if !s.isPathSelected(edit.Path) {
		return
	}
	if kind := ConflictKind(s.conflicts[edit.Path]); kind != ConflictMarkers || edit.hasMarkers {
		edit.Conflict = kind
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.changes.Files = append(s.changes.Files, edit)
}

func (s *scanner) addSkipped(path, reason string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.changes.Skipped = append(s.changes.Skipped, Omission{path, reason})
}
