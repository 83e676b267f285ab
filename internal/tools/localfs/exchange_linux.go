package localfs

import "golang.org/x/sys/unix"

const renameExchange, renameNoReplace = unix.RENAME_EXCHANGE, unix.RENAME_NOREPLACE

func renameEntry(leftDirectory int, leftName string, rightDirectory int, rightName string, flags uint32) error {
	return unix.Renameat2(leftDirectory, leftName, rightDirectory, rightName, uint(flags))
}
