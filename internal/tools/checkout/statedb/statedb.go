// Package statedb is the bbolt file of a checkout. It locks the file, and detects one that is damaged, outdated or another checkout's.
package statedb

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime/debug"
	"syscall"
	"time"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"

	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

const (
	// Path is relative to the checkout's root.
	Path        = localfs.StateDirectory + "/state.db"
	lockTimeout = 10 * time.Second
)

// Database is an open Path, with its exclusive lock.
type Database struct {
	root *os.Root
	bolt *bbolt.DB
	// stateFileInfo identifies the file that bolt has open.
	stateFileInfo fs.FileInfo
	checkoutID    uint64
	// isStateReplaced means that the state directory does not agree with generationAttribute.
	isStateReplaced bool
	isPrivateCopy   bool
}

// Open creates an absent file. It also replaces one whose first write, of four pages, was short, if isUnused reports that nothing followed.
func Open(root *os.Root, isUnused func() bool) (*Database, error) {
	d := &Database{root: root}
	err := d.verifyFile(func(*bbolt.Tx) error { return nil })
	if info, statErr := root.Stat(Path); err != nil && statErr == nil && info.Size() < int64(4*os.Getpagesize()) && isUnused() {
		err = root.Remove(Path)
	}
	if err == nil {
		d.bolt, err = d.openStateFile(bbolt.Options{})
	}
	return d, err
}

// Close releases the lock. It may be called again, and accepts the nil Database.
func (d *Database) Close() error {
	if d == nil {
		return nil
	}
	return d.bolt.Close()
}

// View runs read in a transaction.
func (d *Database) View(read func(*bbolt.Tx) error) error { return d.runTransaction(d.bolt.View, read) }

// Update runs write as one atomic, flushed transaction of the checkout with checkoutName.
func (d *Database) Update(checkoutName string, write func(*bbolt.Tx) error) error {
	var transactionID int
	err := d.runTransaction(d.bolt.Update, func(tx *bbolt.Tx) error { transactionID = tx.ID(); return write(tx) })
	if _, isSystemError := errors.AsType[syscall.Errno](err); isSystemError {
		return fmt.Errorf("update %s: %w", Path, err)
	} else if err != nil || d.isPrivateCopy {
		return err
	}
	d.checkoutID = xxhash.Sum64String(checkoutName)
	return d.recordGeneration(transactionID)
}

func (d *Database) openStateFile(options bbolt.Options) (_ *bbolt.DB, err error) {
	defer d.recoverFromDamage(debug.SetPanicOnFault(true), &err)
	options.Timeout = lockTimeout
	options.OpenFile = func(name string, flag int, permissions fs.FileMode) (*os.File, error) {
		file, err := d.root.OpenFile(name, flag, permissions)
		if err != nil {
			return nil, err
		}
		if d.stateFileInfo, err = file.Stat(); err != nil {
			return nil, errors.Join(err, file.Close())
		}
		return file, nil
	}
	database, err := bbolt.Open(Path, 0o666, &options)
	if err == nil {
		return database, nil
	}
	if errors.Is(err, bolterrors.ErrTimeout) {
		err = fmt.Errorf("another command has held its lock for %s", lockTimeout)
	} else if _, isSystemError := errors.AsType[syscall.Errno](err); !isSystemError {
		return nil, d.NewDamageError(err)
	}
	return nil, fmt.Errorf("open %s: %w", filepath.Join(d.root.Name(), Path), err)
}

// verifyFile refuses a truncated file, and one whose pages are no tree. A read-only open reads no page but the two meta pages.
// It then calls read under the shared lock, unless the file is absent or empty.
func (d *Database) verifyFile(read func(*bbolt.Tx) error) error {
	if info, err := d.root.Stat(Path); localfs.IsAbsent(err) || err == nil && info.Size() == 0 {
		return nil
	}
	database, err := d.openStateFile(bbolt.Options{ReadOnly: true})
	if err != nil {
		return err
	}
	defer database.Close()
	return d.runTransaction(database.View, func(tx *bbolt.Tx) error {
		info, err := d.root.Stat(Path) // under the lock, so no other command is growing the file
		if err != nil {
			return err
		} else if info.Size() < tx.Size() {
			return d.NewDamageError(fmt.Sprintf("it has %d bytes, expected at least %d", info.Size(), tx.Size()))
		}
		if err := d.verifyPages(tx); err != nil {
			return err
		}
		return read(tx)
	})
}

// NewDamageError tells the user how to continue without the file.
func (d *Database) NewDamageError(cause any) error {
	return fmt.Errorf("%s is damaged (%v); your files are untouched: make a new checkout, and repeat your unsaved edits there",
		filepath.Join(d.root.Name(), Path), cause)
}

// recoverFromDamage must be deferred directly. bbolt reports a damaged page with a panic, or faults in its mapping.
func (d *Database) recoverFromDamage(previousPanicOnFault bool, err *error) {
	debug.SetPanicOnFault(previousPanicOnFault)
	if cause := recover(); cause != nil {
		*err = d.NewDamageError(cause)
	}
}

// runTransaction runs body in the database's View or Update.
func (d *Database) runTransaction(transact func(func(*bbolt.Tx) error) error, body func(*bbolt.Tx) error) (err error) {
	defer d.recoverFromDamage(debug.SetPanicOnFault(true), &err)
	return transact(body)
}
