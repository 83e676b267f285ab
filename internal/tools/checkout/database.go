package checkout

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime/debug"
	"syscall"

	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"

	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

func openDatabase(directory string) (*Checkout, error) {
	root, err := os.OpenRoot(directory)
	if err != nil {
		return nil, err
	}
	checkout := &Checkout{root: root}
	if err = checkout.checkDatabaseSize(); err != nil && checkout.isUninitialized() {
		err = root.Remove(stateFile)
	}
	if err == nil {
		checkout.database, err = checkout.openStateFile(bbolt.Options{})
	}
	if err != nil {
		root.Close()
		return nil, err
	}
	return checkout, nil
}

// isUninitialized reports whether bbolt's first write, of four pages, was short, and nothing has happened since.
func (c *Checkout) isUninitialized() bool {
	info, statErr := c.root.Stat(stateFile)
	isEmpty, listErr := c.isEmpty()
	return statErr == nil && listErr == nil && info.Size() < int64(4*os.Getpagesize()) && isEmpty && !c.hasPath(originFile)
}

func (c *Checkout) openStateFile(options bbolt.Options) (_ *bbolt.DB, err error) {
	defer c.recoverFromDamage(debug.SetPanicOnFault(true), &err)
	options.Timeout = lockTimeout
	options.OpenFile = func(name string, flag int, permissions fs.FileMode) (*os.File, error) {
		file, err := c.root.OpenFile(name, flag, permissions)
		if err != nil {
			return nil, err
		}
		if c.stateFileInfo, err = file.Stat(); err != nil {
			return nil, errors.Join(err, file.Close())
		}
		return file, nil
	}
	database, err := bbolt.Open(stateFile, 0o666, &options)
	if err == nil {
		return database, nil
	}
	if errors.Is(err, bolterrors.ErrTimeout) {
		err = fmt.Errorf("another command has held its lock for %s", lockTimeout)
	} else if _, isSystemError := errors.AsType[syscall.Errno](err); !isSystemError {
		return nil, c.newDamageError(err)
	}
	return nil, fmt.Errorf("open %s: %w", filepath.Join(c.root.Name(), stateFile), err)
}

// checkDatabaseSize refuses a truncated file, and one whose pages are no tree. A read-only open reads no page but the two meta pages.
func (c *Checkout) checkDatabaseSize() error {
	if info, err := c.root.Stat(stateFile); localfs.IsAbsent(err) || err == nil && info.Size() == 0 {
		return nil
	}
	database, err := c.openStateFile(bbolt.Options{ReadOnly: true})
	if err != nil {
		return err
	}
	defer database.Close()
	return c.runTransaction(database.View, func(tx *bbolt.Tx) error {
		info, err := c.root.Stat(stateFile) // under the lock, so no other command is growing the file
		if err != nil {
			return err
		} else if info.Size() < tx.Size() {
			return c.newDamageError(fmt.Sprintf("it has %d bytes, expected at least %d", info.Size(), tx.Size()))
		}
		return c.verifyPages(tx)
	})
}

func (c *Checkout) newDamageError(cause any) error {
	return fmt.Errorf("%s is damaged (%v); your files are untouched: make a new checkout, and repeat your unsaved edits there",
		filepath.Join(c.root.Name(), stateFile), cause)
}

// recoverFromDamage must be deferred directly. bbolt reports a damaged page with a panic, or faults in its mapping.
func (c *Checkout) recoverFromDamage(previousPanicOnFault bool, err *error) {
	debug.SetPanicOnFault(previousPanicOnFault)
	if cause := recover(); cause != nil {
		*err = c.newDamageError(cause)
	}
}

// runTransaction runs body in the database's View or Update.
func (c *Checkout) runTransaction(transact func(func(*bbolt.Tx) error) error, body func(*bbolt.Tx) error) (err error) {
	defer c.recoverFromDamage(debug.SetPanicOnFault(true), &err)
	return transact(body)
}

// isEmpty reports whether the checkout holds nothing but its state directory.
func (c *Checkout) isEmpty() (bool, error) {
	names, err := localfs.ListNames(c.root)
	return len(names) == 1, err
}

func (c *Checkout) loadMetadata() error {
	err := c.runTransaction(c.database.View, func(tx *bbolt.Tx) error {
		bucket := tx.Bucket(metadataBucket)
		if bucket == nil {
			// The metadata is committed before the first file is written.
			if isEmpty, err := c.isEmpty(); err == nil && !isEmpty {
				return c.newDamageError("it is empty")
			}
			return errNoMetadata
		}
		err := json.Unmarshal(bucket.Get(metadataKey), &c.metadata)
		if version := c.metadata.FormatVersion; version > stateFormatVersion {
			return fmt.Errorf("the checkout's state has format version %d, expected at most %d", version, stateFormatVersion)
		} else if err != nil || version < 1 {
			return c.newDamageError("its metadata is invalid")
		}
		// A checksum beside an older version means that the version is damaged.
		if c.metadata.FormatVersion >= 3 || bucket.Get(checksumKey) != nil {
			if err := c.verifyState(tx); err != nil {
				return err
			}
		}
		return c.verifyGeneration(tx.ID())
	})
	if err == nil && c.metadata.FormatVersion == 1 {
		err = c.migrateFromVersion1()
	}
	if err == nil && c.metadata.FormatVersion < 3 {
		err = c.updateState(c.migrateFromVersion2)
	}
	if err == nil && c.metadata.FormatVersion == 3 {
		err = c.updateState(migrateFromVersion3)
	}
	return err
}
