// Package checkout keeps a plain directory in step with the store.
//
// The directory's state records each tracked file's base. A local edit is a
// difference from the base; Sync moves bases and carries the edits along; Save
// publishes the edits and makes them the bases. docs/internals/checkout.md explains
// how each of them recovers from a kill.
package checkout

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/tools/git/gitignore"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

const (
	stateFile   = localfs.StateDirectory + "/state.db"
	lockTimeout = 10 * time.Second
	// workerCount bounds parallel file system work and content requests.
	workerCount = 16
)

// Checkout is an open checkout. It holds an exclusive lock on the state, and is not safe for concurrent use.
type Checkout struct {
	root     *os.Root
	database *bbolt.DB
	metadata metadata
}

// Settings are what a checkout remembers from its creation.
type Settings struct {
	// Servers are the gateway URLs of the cluster.
	Servers []string
	// Agent saves by default. If it is empty, Create generates a unique name.
	Agent string
	// Prefixes limit the checkout to these directories. None means the whole tree.
	Prefixes []string
}

// Create makes a missing or empty directory a checkout at position 0. It also
// accepts a checkout with the same prefixes whose first sync was interrupted.
func Create(directory string, settings Settings) (*Checkout, error) {
	initial, err := buildInitialMetadata(settings)
	if err != nil {
		return nil, err
	}
	if _, err := os.Lstat(filepath.Join(directory, stateFile)); err != nil {
		if err := createStateDirectory(directory); err != nil {
			return nil, err
		}
	}
	checkout, err := openDatabase(directory)
	if err != nil {
		return nil, err
	}
	err = checkout.loadMetadata()
	if errors.Is(err, errNoMetadata) {
		checkout.metadata = initial
		err = checkout.updateState(func(*transaction) error { return nil })
	} else if err == nil && (checkout.GetPosition() != 0 || !slices.EqualFunc(checkout.metadata.Prefixes, initial.Prefixes, slices.Equal)) {
		err = fmt.Errorf("%s is already a checkout; run `cutlog sync` inside it", directory)
	}
	if err != nil {
		checkout.Close()
		return nil, err
	}
	return checkout, nil
}

func buildInitialMetadata(settings Settings) (metadata, error) {
	agent := cmp.Or(settings.Agent, "checkout-"+strings.ToLower(rand.Text()[:12]))
	initial := metadata{FormatVersion: stateFormatVersion, Servers: settings.Servers, Agent: agent}
	prefixes, err := normalizePrefixes(settings.Prefixes)
	for _, prefix := range prefixes {
		initial.Prefixes = append(initial.Prefixes, []byte(prefix))
	}
	return initial, errors.Join(err, change.ValidateAgentName(agent))
}

// normalizePrefixes returns disjoint prefixes, in the byte order of the paths inside them.
func normalizePrefixes(prefixes []string) (disjoint []string, err error) {
	normalized := make([]string, len(prefixes))
	for index, prefix := range prefixes {
		if normalized[index], err = change.NormalizePrefix(prefix); err != nil {
			return nil, err
		}
	}
	if len(prefixes) == 0 || slices.Contains(normalized, "") {
		return []string{""}, nil
	}
	slices.SortFunc(normalized, func(left, right string) int { return strings.Compare(left+"/", right+"/") })
	for _, prefix := range normalized {
		if len(disjoint) == 0 || !isAtOrBelow(prefix, disjoint[len(disjoint)-1]) {
			disjoint = append(disjoint, prefix)
		}
	}
	return disjoint, nil
}

func isAtOrBelow(path, directory string) bool {
	return path == directory || change.HasPrefix(path, directory)
}

// isReservedPath reports whether path has a component that names a state directory.
// A nested one counts too: commands that run below it would take it for their state.
func isReservedPath(path string) bool {
	for component := range strings.SplitSeq(path, "/") {
		if strings.EqualFold(component, localfs.StateDirectory) {
			return true
		}
	}
	return false
}

func createStateDirectory(directory string) error {
	if err := os.MkdirAll(directory, 0o777); err != nil {
		return err
	}
	entries, err := os.ReadDir(directory)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if entry.Name() != localfs.StateDirectory || !entry.IsDir() {
			return fmt.Errorf("directory %s is not empty: it holds %q", directory, entry.Name())
		}
	}
	if err := os.MkdirAll(filepath.Join(directory, localfs.StateDirectory), 0o777); err != nil {
		return err
	}
	// This hides the state from a git repository that contains the checkout.
	return os.WriteFile(filepath.Join(directory, localfs.StateDirectory, gitignore.FileName), []byte("*\n"), 0o666)
}

// Open opens the checkout that contains directory.
func Open(directory string) (*Checkout, error) {
	root, err := findRoot(directory)
	if err != nil {
		return nil, err
	}
	checkout, err := openDatabase(root)
	if err != nil {
		return nil, err
	}
	if err := checkout.loadMetadata(); err != nil {
		checkout.Close()
		return nil, err
	}
	return checkout, nil
}

// resolveDirectory returns the absolute path of directory, without symlinks.
func resolveDirectory(directory string) (string, error) {
	absolute, err := filepath.Abs(directory)
	if err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(absolute)
}

func findRoot(directory string) (string, error) {
	start, err := resolveDirectory(directory)
	if err != nil {
		return "", err
	}
	for candidate := start; ; candidate = filepath.Dir(candidate) {
		if _, err := os.Lstat(filepath.Join(candidate, stateFile)); err == nil {
			return candidate, nil
		}
		if candidate == filepath.Dir(candidate) {
			return "", fmt.Errorf("%s is not inside a checkout; create one with `cutlog checkout DIRECTORY`", start)
		}
	}
}

func openDatabase(directory string) (*Checkout, error) {
	root, err := os.OpenRoot(directory)
	if err != nil {
		return nil, err
	}
	database, err := bbolt.Open(stateFile, 0o666, &bbolt.Options{Timeout: lockTimeout, NoGrowSync: true, OpenFile: root.OpenFile})
	if errors.Is(err, bolterrors.ErrTimeout) {
		err = fmt.Errorf("another command has held its lock for %s", lockTimeout)
	}
	if err != nil {
		root.Close()
		return nil, fmt.Errorf("open %s: %w", filepath.Join(directory, stateFile), err)
	}
	return &Checkout{root: root, database: database}, nil
}

// Close releases the lock.
func (c *Checkout) Close() error { return errors.Join(c.database.Close(), c.root.Close()) }

// GetPosition returns the position of the last complete sync.
func (c *Checkout) GetPosition() uint64 { return c.metadata.Head.Position }

// GetSettings returns the checkout's settings. The whole tree is the prefix "".
func (c *Checkout) GetSettings() Settings {
	settings := Settings{Servers: c.metadata.Servers, Agent: c.metadata.Agent}
	for _, prefix := range c.metadata.Prefixes {
		settings.Prefixes = append(settings.Prefixes, string(prefix))
	}
	return settings
}

// ConvertToStorePath converts a path that is absolute or relative to the working
// directory, for a checkout from Open. The checkout's root is "".
func (c *Checkout) ConvertToStorePath(localPath string) (string, error) {
	if !filepath.IsAbs(localPath) {
		workingDirectory, err := resolveDirectory(".")
		if err != nil {
			return "", err
		}
		localPath = filepath.Join(workingDirectory, localPath)
	}
	path, err := filepath.Rel(c.root.Name(), localPath)
	if err != nil || !filepath.IsLocal(path) {
		return "", fmt.Errorf("%s is outside the checkout %s", localPath, c.root.Name())
	}
	if path == "." {
		return "", nil
	}
	return path, nil
}

// verifyCluster refuses a cluster with another history, in which the bases' versions mean other content.
func (c *Checkout) verifyCluster(ctx context.Context, store *client.Client) error {
	expected := cmp.Or(c.metadata.SyncTarget, &c.metadata.Head)
	if expected.Position == 0 {
		return nil
	}
	actual, err := store.NewSnapshot(expected.Position).GetHead(ctx)
	if errors.Is(err, client.ErrPositionNotPublished) || err == nil && actual != *expected {
		return fmt.Errorf("the checkout was made from another cluster: this one has no position %d with history hash %s", expected.Position, expected.HistoryHash)
	}
	return err
}
