package localfs

import "golang.org/x/sys/unix"

func exchangeEntries(leftDirectory int, leftName string, rightDirectory int, rightName string) error {
	return unix.Renameat2(leftDirectory, leftName, rightDirectory, rightName, unix.RENAME_EXCHANGE)
}
