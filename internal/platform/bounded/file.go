// Package bounded reads input that a user supplies, within a limit on memory.
package bounded

import (
	"fmt"
	"io"
	"os"
)

// MaxConfigBytes is the limit of a token, credentials or configuration file.
const MaxConfigBytes = 4 << 20

// ReadFile is os.ReadFile for at most maxBytes. It also reads pipes and devices, which have no size.
func ReadFile(path string, maxBytes int64) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, maxBytes+1))
	if int64(len(data)) > maxBytes {
		return nil, fmt.Errorf("%s has more than %d bytes, which is the limit for such a file", path, maxBytes)
	}
	return data, err
}
