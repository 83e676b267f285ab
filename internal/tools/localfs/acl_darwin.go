package localfs

import "os"

// CopyACL does nothing, because macOS has no POSIX ACLs.
func CopyACL(*os.Root, string, string) {}

func inheritACL(*os.Root, string, *os.Root) {}

func readDefaultACL(*os.Root, string) []byte { return nil }
