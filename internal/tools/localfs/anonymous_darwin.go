package localfs

import "os"

// CreateAnonymousFile returns an empty file without a name.
func CreateAnonymousFile() (*os.File, error) {
	file, err := os.CreateTemp("", "cutlog")
	if err != nil {
		return nil, err
	}
	return file, os.Remove(file.Name())
}
