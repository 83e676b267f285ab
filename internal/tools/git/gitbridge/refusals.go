package gitbridge

import (
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/civet-labs/cutlog/internal/tools/git/gitformat"
)

// maxReportedPaths bounds the paths that one error or warning names.
const maxReportedPaths = 20

// refusalList collects the files that keep an import from starting. It is safe for concurrent use.
type refusalList struct {
	mutex sync.Mutex
	count int
	lines []string
}

func (l *refusalList) add(path string, reason error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.count++; l.count <= maxReportedPaths {
		l.lines = append(l.lines, fmt.Sprintf("\n  %s: %v", gitformat.QuotePath(path), reason))
	}
}

// buildError returns nil if the list is empty. causeFormat takes the count.
func (l *refusalList) buildError(causeFormat string) error {
	if l.count == 0 {
		return nil
	}
	slices.Sort(l.lines)
	return fmt.Errorf("nothing was imported, because "+causeFormat+":%s", l.count, strings.Join(l.lines, ""))
}
