package checkout

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"

	"go.etcd.io/bbolt"

	"github.com/civet-labs/cutlog/internal/tools/checkout/displaced"
	"github.com/civet-labs/cutlog/internal/tools/checkout/pathrules"
	"github.com/civet-labs/cutlog/internal/tools/checkout/statedb"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

type databaseOpener func(root *os.Root) (*statedb.Database, error)

func openSharedDatabase(root *os.Root) (*statedb.Database, error) {
	return statedb.Open(root, func() bool {
		hasNoFile, err := isEmpty(root)
		return err == nil && hasNoFile && !localfs.HasPath(root, originFile)
	})
}

func openDatabase(directory string, open databaseOpener) (*Checkout, error) {
	root, err := os.OpenRoot(directory)
	if err != nil {
		return nil, err
	}
	database, err := open(root)
	if err != nil {
		return nil, errors.Join(err, root.Close())
	}
	return &Checkout{root: root, database: database, displaced: displaced.New(root), directory: directory}, nil
}

// isBuiltInName reports whether name, in a checkout's root, is not one of the user's files.
func isBuiltInName(name string) bool {
	return name == localfs.StateDirectory || name == pathrules.RecoveryDirectory
}

// isEmpty reports whether the checkout at root holds none of the user's files.
func isEmpty(root *os.Root) (bool, error) {
	names, err := localfs.ListNames(root)
	return len(slices.DeleteFunc(names, isBuiltInName)) == 0, err
}

func (c *Checkout) loadMetadata() error {
	err := c.database.View(func(tx *bbolt.Tx) error {
		bucket := tx.Bucket(metadataBucket)
		if bucket == nil {
			// The metadata is committed before the first file is written.
			if hasNoFile, err := isEmpty(c.root); err == nil && !hasNoFile {
				return c.database.NewDamageError("it is empty")
			}
			return errNoMetadata
		}
		err := json.Unmarshal(bucket.Get(metadataKey), &c.metadata)
		if version := c.metadata.FormatVersion; version > stateFormatVersion {
			return fmt.Errorf("the checkout's state has format version %d, expected at most %d", version, stateFormatVersion)
		} else if err != nil || version < 1 {
			return c.database.NewDamageError("its metadata is invalid")
		}
		// A checksum beside an older version means that the version is damaged.
		if c.metadata.FormatVersion >= 3 || bucket.Get(checksumKey) != nil {
			if err := c.verifyState(tx); err != nil {
				return err
			}
		}
		return c.database.VerifyGeneration(c.metadata.Agent, tx.ID())
	})
	if err == nil && c.metadata.FormatVersion == 1 && !c.database.IsPrivateCopy() {
		err = c.displaced.MigrateFromVersion1()
	}
	if err == nil && c.metadata.FormatVersion < 3 {
		err = c.updateState(c.migrateFromVersion2)
	}
	if err == nil && c.metadata.FormatVersion == 3 {
		err = c.updateState(migrateFromVersion3)
	}
	if err == nil && c.metadata.FormatVersion == 4 {
		err = c.updateState(func(state *transaction) error { state.FormatVersion = stateFormatVersion; return nil })
	}
	return err
}

// acceptMatchingState trusts a replaced state directory if changes, of the whole checkout, show that it describes the files.
func (c *Checkout) acceptMatchingState(changes *LocalChanges) error {
	if !c.database.IsReplaced() || len(changes.Files) > 0 {
		return nil
	}
	c.database.AcceptReplacement()
	return c.updateState(func(*transaction) error { return nil })
}

// checkStateIsOwn refuses edits that may only be the difference between the files and the state of another time or checkout.
func (c *Checkout) checkStateIsOwn(changes *LocalChanges) error {
	if !c.database.IsReplaced() || len(changes.Files) == 0 {
		return nil
	}
	return fmt.Errorf("%s was replaced by an older copy or that of another checkout; if `cutlog changes` lists only your own edits, "+
		"delete %s, and otherwise `cutlog restore` or delete the other files first", localfs.StateDirectory, statedb.GenerationFile)
}
