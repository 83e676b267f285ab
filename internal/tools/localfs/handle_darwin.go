package localfs

// GetFileHandle returns nil, because macOS gives file handles only to root.
func GetFileHandle(string) []byte { return nil }
