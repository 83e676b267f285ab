package statedb

import (
	"errors"
	"io"
	"io/fs"
	"os"

	"go.etcd.io/bbolt"

	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// OpenPrivateCopy is for a checkout without write access. It holds no lock afterwards, and its updates end with Close.
func OpenPrivateCopy(root *os.Root) (*Database, error) {
	d := &Database{root: root, isPrivateCopy: true}
	copied, err := localfs.CreateAnonymousFile()
	if err != nil {
		return nil, err
	}
	err = d.verifyFile(func(tx *bbolt.Tx) error {
		original, err := root.Open(Path)
		if err != nil {
			return err
		}
		defer original.Close()
		_, err = io.CopyN(copied, original, tx.Size())
		return err
	})
	if err != nil {
		return nil, errors.Join(err, copied.Close())
	}
	d.bolt, err = bbolt.Open(Path, 0o600, &bbolt.Options{OpenFile: func(string, int, fs.FileMode) (*os.File, error) { return copied, nil }})
	return d, err
}

// IsPrivateCopy reports whether d is from OpenPrivateCopy. Its user must then write nothing in the checkout.
func (d *Database) IsPrivateCopy() bool { return d.isPrivateCopy }
