package disk

// FileID holds the values that a file keeps through writes, renames and remounts, and that a copy of it does not have.
// A field is 0 if the file system is not known to store it.
type FileID struct {
	// BirthTime is in nanoseconds since the Unix epoch.
	BirthTime uint64
	Inode     uint64
}

// IsOtherFile reports whether the IDs prove that the files differ. Inode numbers are reused, so birth times take precedence.
func (id FileID) IsOtherFile(other FileID) bool {
	if id.BirthTime != 0 && other.BirthTime != 0 {
		return id.BirthTime != other.BirthTime
	}
	return id.Inode != 0 && other.Inode != 0 && id.Inode != other.Inode
}
