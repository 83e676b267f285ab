// Package archive reads and writes checkpoints in a bucket. docs/formats/archive.md has the layout.
//
// # The catalog
//
// A checkpoint's catalog may have millions of entries, so no node loads it whole (journal/catalog.md). It is a
// copy-on-write tree of pages, whose root is the manifest. The root has the entries whose number does not grow with the
// history, and one child for each subtree. A subtree has the entries that were added with one set of slots, in the
// order of their last positions.
//
// A listing selects kinds, slots and positions, and reads a page only when that may have its next entry. A checkpoint
// copies only the pages that its edit changes, and their ancestors. A removal that matches no entry fails the
// checkpoint.
//
// # Restore by reference
//
// The restoring host writes a pin into the source, and then checks that the source's newest marker still protects the
// checkpoint. If the pin fails, the restore copies everything first. Otherwise the new archive records the source's
// URL, and nodes read there what it lacks. The leader copies and verifies each file, records the completion, and
// deletes the pin.
package archive
