package localfs

import "golang.org/x/sys/unix"

const renameExchange, renameNoReplace = unix.RENAME_SWAP, unix.RENAME_EXCL

func renameEntry(leftDirectory int, leftName string, rightDirectory int, rightName string, flags uint32) error {
	return unix.RenameatxNp(leftDirectory, leftName, rightDirectory, rightName, flags)
}
