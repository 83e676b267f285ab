package checkout

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/civet-labs/cutlog/internal/platform/bounded"
	"github.com/civet-labs/cutlog/internal/tools/checkout/mountlock"
	"github.com/civet-labs/cutlog/internal/tools/checkout/statedb"
	"github.com/civet-labs/cutlog/internal/tools/git/gitformat"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// originFile copies a part of the metadata, for commands that must not wait for the database's lock.
// It is not flushed: a missing or torn copy does not parse, and is then written again.
const originFile = localfs.StateDirectory + "/origin"

// ErrNoCheckout says that no checkout contains a directory.
var ErrNoCheckout = errors.New("not inside a checkout")

// Origin is the cluster that a checkout was made from.
type Origin struct {
	FormatVersion int      `json:"format_version"`
	Servers       []string `json:"servers"`
	// HistoryID is empty until Checkout.VerifyHistory has succeeded.
	HistoryID string `json:"history_id"`
}

// Location is a directory inside a checkout. It holds no lock.
type Location struct {
	Origin
	// Root and directory are absolute, and have no symlinks.
	Root, directory string
}

// Locate finds the checkout that contains directory, or fails with ErrNoCheckout.
func Locate(directory string) (_ *Location, err error) {
	location := new(Location)
	if location.directory, err = localfs.ResolveDirectory(directory); err != nil {
		// A command that needs no checkout must work in a deleted or unreadable directory.
		return nil, fmt.Errorf("%w: %w", ErrNoCheckout, err)
	}
	if location.Root, err = findRoot(location.directory); err != nil {
		return nil, err
	}
	encoded, err := bounded.ReadFile(filepath.Join(location.Root, originFile), bounded.MaxConfigBytes)
	if err == nil && json.Unmarshal(encoded, &location.Origin) == nil && location.FormatVersion == stateFormatVersion {
		return location, nil
	}
	checkout, err := OpenForReading(location.Root)
	if errors.Is(err, errNoMetadata) {
		return nil, fmt.Errorf("%w: %w", ErrNoCheckout, err)
	} else if err != nil {
		return nil, err
	}
	location.Origin = checkout.getOrigin()
	return location, checkout.Close()
}

func (c *Checkout) getOrigin() Origin {
	return Origin{stateFormatVersion, c.metadata.Servers, c.metadata.HistoryID}
}

func (c *Checkout) writeOrigin() error {
	encoded, err := json.Marshal(c.getOrigin())
	current, _ := bounded.ReadFile(filepath.Join(c.root.Name(), originFile), bounded.MaxConfigBytes)
	if err != nil || bytes.Equal(current, encoded) || c.database.IsPrivateCopy() {
		return err
	}
	return c.root.WriteFile(originFile, encoded, 0o666)
}

// hasBackingDirectory reports whether directory is the mount point of a mount that is not running.
func hasBackingDirectory(directory string) bool {
	_, err := os.Lstat(filepath.Join(directory, mountlock.BackingPath))
	return err == nil
}

func explainStaleMount(err error) error {
	if !errors.Is(err, syscall.ENOTCONN) {
		return err
	}
	return fmt.Errorf("%w, because the mount's process has ended (%w); run `cutlog mount` again, and enter the directory again",
		ErrNoCheckout, err)
}

func findRoot(directory string) (string, error) {
	start, err := localfs.ResolveDirectory(directory)
	if err != nil {
		return "", explainStaleMount(err)
	}
	for candidate := start; ; candidate = filepath.Dir(candidate) {
		if _, err := os.Lstat(filepath.Join(candidate, statedb.Path)); err == nil {
			return candidate, nil
		} else if errors.Is(err, syscall.ENOTCONN) {
			return "", explainStaleMount(err)
		} else if hasBackingDirectory(candidate) {
			return "", fmt.Errorf("%s is %w, because the mount has ended; run `cutlog mount %s`, and enter the directory again",
				start, ErrNoCheckout, gitformat.QuoteShellWord(candidate))
		}
		if candidate == filepath.Dir(candidate) {
			return "", fmt.Errorf("%s is %w; create one with `cutlog checkout DIRECTORY`", start, ErrNoCheckout)
		}
	}
}

// ConvertToStorePath converts a path that is absolute or relative to l. The checkout's root is "".
// Symlinks that lead to the checkout are followed, and those inside it are not.
func (l *Location) ConvertToStorePath(localPath string) (string, error) {
	if !filepath.IsAbs(localPath) {
		localPath = filepath.Join(l.directory, localPath)
	}
	localPath = filepath.Clean(localPath)
	for end := 1; end <= len(localPath); end++ {
		if end > 1 && end < len(localPath) && localPath[end] != filepath.Separator {
			continue
		}
		ancestor, err := filepath.EvalSymlinks(localPath[:end])
		if err != nil {
			break
		}
		if path, err := filepath.Rel(l.Root, ancestor); err == nil && filepath.IsLocal(path) {
			return filepath.Join("/", path, localPath[end:])[1:], nil
		}
	}
	return "", fmt.Errorf("%s is outside the checkout %s", localPath, l.Root)
}

// IsStateFileName reports whether name, in the state directory, is written only by commands and mounts.
func IsStateFileName(name string) bool {
	return slices.Contains([]string{
		"state.db", "origin", "generation", "stamp", "staging", "removing", "displaced", "retained", "unreported", "reported", "clock", "backing",
		"arriving", "reads", "reads.moved", "reads.merged", "reads.saving",
	}, name)
}
