package contentcache

import (
	"os"
	"path/filepath"
)

// GetDefaultDirectory returns CUTLOG_CACHE_DIR, or else cutlog in the user's cache directory.
func GetDefaultDirectory() (string, error) {
	if directory := os.Getenv("CUTLOG_CACHE_DIR"); directory != "" {
		return directory, nil
	}
	userDirectory, err := os.UserCacheDir()
	return filepath.Join(userDirectory, "cutlog"), err
}
