package localfs

import "os"

// FlushPaths sends the files at paths, and their directories, to the drive. They survive
// a power loss after the caller's next commit, whose F_FULLFSYNC empties the drive's cache.
func FlushPaths(root *os.Root, paths []string) error { return flushEachPath(root, paths) }
