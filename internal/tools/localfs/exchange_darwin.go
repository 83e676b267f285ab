package localfs

import "golang.org/x/sys/unix"

func exchangeEntries(leftDirectory int, leftName string, rightDirectory int, rightName string) error {
	return unix.RenameatxNp(leftDirectory, leftName, rightDirectory, rightName, unix.RENAME_SWAP)
}
