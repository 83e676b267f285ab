package disk

import "syscall"

// ext4 and XFS report corrupt metadata as EUCLEAN, and its wrong checksum as EBADMSG.
// The block layer reports a medium error as ENODATA, and a failed integrity check as EILSEQ.
var damageErrors = []error{syscall.EIO, syscall.EUCLEAN, syscall.EBADMSG, syscall.ENODATA, syscall.EILSEQ}
