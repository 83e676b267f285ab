package checkout

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/gitignore"
	"github.com/civet-labs/cutlog/internal/tools/checkout/displaced"
	"github.com/civet-labs/cutlog/internal/tools/checkout/mountlock"
	"github.com/civet-labs/cutlog/internal/tools/checkout/statedb"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// workerCount bounds parallel file system work and content requests.
const workerCount = 16

// Checkout is an open checkout. It holds an exclusive lock on the state, and is not safe for concurrent use.
type Checkout struct {
	root      *os.Root
	database  *statedb.Database
	metadata  metadata
	displaced *displaced.Files
	// directory is the root as the user sees it. In a mount, root is the backing directory, and mount is set.
	directory string
	mount     *mountSession
	// mountedWorkingDirectory is the path of the working directory if that is below the mount point.
	mountedWorkingDirectory string
}

// Settings are what a checkout remembers from its creation.
type Settings struct {
	// Servers are the gateway URLs of the cluster.
	Servers []string
	// HistoryID identifies the cluster's history. The first sync records it.
	HistoryID string
	// Agent saves by default. If it is empty, Create generates a unique name.
	Agent string
	// Prefixes limit the checkout to these files and directories. None means the whole tree.
	Prefixes []string
	// IsLazy makes the checkout the backing directory of a mount.
	IsLazy bool
}

// Create makes a missing or empty directory a checkout at position 0. It also
// accepts a checkout with the same prefixes whose first sync was interrupted.
func Create(directory string, settings Settings) (*Checkout, error) {
	initial, err := buildInitialMetadata(settings)
	if err != nil {
		return nil, err
	}
	if mountlock.IsMounted(directory) || hasBackingDirectory(directory) {
		return nil, fmt.Errorf("%s belongs to `cutlog mount`; choose another directory", directory)
	}
	if _, err := os.Lstat(filepath.Join(directory, statedb.Path)); err != nil {
		if err := createStateDirectory(directory); err != nil {
			return nil, err
		}
	}
	checkout, err := openDatabase(directory, openSharedDatabase)
	if err != nil {
		return nil, err
	}
	err = checkout.loadMetadata()
	if errors.Is(err, errNoMetadata) {
		checkout.metadata, err = initial, nil
	} else if err == nil && (checkout.GetPosition() != 0 || !slices.EqualFunc(checkout.metadata.Prefixes, initial.Prefixes, slices.Equal)) {
		err = fmt.Errorf("%s is already a checkout; run `cutlog sync` inside it", directory)
	}
	if err == nil {
		err = checkout.setServers(settings)
	}
	if err != nil {
		checkout.Close()
		return nil, err
	}
	return checkout, nil
}

func (c *Checkout) setServers(settings Settings) error {
	if err := c.checkHistoryID(settings.HistoryID); err != nil {
		return err
	}
	if err := c.updateState(func(state *transaction) error { state.Servers = settings.Servers; return nil }); err != nil {
		return err
	}
	if err := localfs.FlushPaths(c.root, []string{statedb.Path, localfs.StateDirectory + "/" + gitignore.FileName}); err != nil {
		return err
	}
	return c.writeOrigin()
}

func buildInitialMetadata(settings Settings) (metadata, error) {
	agent := cmp.Or(settings.Agent, "checkout-"+strings.ToLower(rand.Text()[:12]))
	initial := metadata{FormatVersion: stateFormatVersion, Servers: settings.Servers, Agent: agent, IsLazy: settings.IsLazy}
	prefixes, err := normalizePrefixes(settings.Prefixes)
	initial.Prefixes = encodePrefixes(prefixes)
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
		if !isBuiltInName(entry.Name()) || !entry.IsDir() {
			return fmt.Errorf("directory %s is not empty: it holds %q", directory, entry.Name())
		}
	}
	if err := os.MkdirAll(filepath.Join(directory, localfs.StateDirectory), 0o777); err != nil {
		return err
	}
	// This hides the state from a git repository that contains the checkout.
	return os.WriteFile(filepath.Join(directory, localfs.StateDirectory, gitignore.FileName), []byte("*\n"), 0o666)
}

// Open opens the checkout or the mount that contains directory.
func Open(directory string) (*Checkout, error) {
	return openCheckout(directory, openSharedDatabase, mountlock.WriteLockPath)
}

// OpenForReading is Open, but also accepts a checkout without write access. It must not be followed by a sync, a save or a restore.
func OpenForReading(directory string) (*Checkout, error) {
	checkout, err := openCheckout(directory, openSharedDatabase, mountlock.ReadLockPath)
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS) {
		return openCheckout(directory, statedb.OpenPrivateCopy, mountlock.ReadLockPath)
	}
	return checkout, err
}

func openCheckout(directory string, open databaseOpener, mountLockPath string) (*Checkout, error) {
	root, err := findRoot(directory)
	if err != nil {
		return nil, err
	} else if !mountlock.IsMounted(root) {
		return openRoot(root, open)
	}
	workingDirectory, _ := os.Readlink("/proc/self/cwd") // after an error, it is outside the mount
	lock, err := mountlock.Acquire(root, mountLockPath)
	if err != nil {
		return nil, err
	}
	backing, err := os.OpenRoot(lock.GetBackingDirectory())
	if err != nil {
		return nil, errors.Join(err, lock.Release())
	}
	checkout := &Checkout{root: backing, displaced: displaced.New(backing), directory: root, mount: &mountSession{Lock: lock, open: open}}
	if err := checkout.lockMount(mountlock.AccessState); err != nil {
		checkout.Close()
		return nil, err
	}
	if path, isInside := strings.CutPrefix(workingDirectory, root+"/"); isInside && !strings.HasSuffix(path, " (deleted)") {
		checkout.mountedWorkingDirectory = path
	}
	return checkout, nil
}

func openRoot(root string, open databaseOpener) (*Checkout, error) {
	checkout, err := openDatabase(root, open)
	if err != nil {
		return nil, err
	}
	if err := checkout.loadState(); err != nil {
		checkout.Close()
		return nil, err
	}
	return checkout, nil
}

// loadState follows each open of the database.
func (c *Checkout) loadState() error {
	err := c.loadMetadata()
	if err == nil {
		err = c.writeOrigin()
	}
	if err == nil && c.metadata.IsLazy {
		err = c.recoverArrivals()
	}
	return err
}

// GetDirectory returns the checkout's root, or the mount point.
func (c *Checkout) GetDirectory() string { return c.directory }

// Close releases the lock. It may be called again.
func (c *Checkout) Close() error {
	return errors.Join(c.database.Close(), c.root.Close(), c.closeMount())
}

// GetPosition returns the position of the last complete sync.
func (c *Checkout) GetPosition() uint64 { return c.metadata.Head.Position }

// GetSettings returns the checkout's settings. The whole tree is the prefix "".
func (c *Checkout) GetSettings() Settings {
	settings := Settings{Servers: c.metadata.Servers, HistoryID: c.metadata.HistoryID, Agent: c.metadata.Agent, IsLazy: c.metadata.IsLazy}
	for _, prefix := range c.metadata.Prefixes {
		settings.Prefixes = append(settings.Prefixes, string(prefix))
	}
	return settings
}
