// Package mount serves a lazy checkout through FUSE.
//
// The mount shows the backing directory on top of the stored tree. The backing directory is a checkout of only the
// claimed paths, which have a record or are unaligned, so the commands of package checkout run on it unchanged. The
// mount shows a local file if there is one, nothing at another claimed path, and otherwise the stored file.
//
// Before the first change of a file, the mount stages and flushes it in "arriving/", commits its record, and renames it
// into the tree. The next open of the state finishes or discards a staged file. Each claim includes the rule files
// above the path, so a scan has every rule that it needs.
//
// A command holds the lock of package mountlock, and has the state only during its steps, in which it waits for nothing
// remote. Before a step, the mount flushes dirty mapped pages and closes the state. Claims and changes of names wait for
// every step, and lookups and opens for one that changes the tree. After that one, the mount reloads the state, lets the
// requests continue, and invalidates the kernel's cached entries that differ. Until then, a request verifies its node. A
// replaced file gets a new inode, so its readers keep the old content.
package mount
