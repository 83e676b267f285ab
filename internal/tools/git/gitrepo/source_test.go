package gitrepo

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzParseTreeLine(f *testing.F) {
	f.Add("100644 blob 78981922613b2afb6025042ff6bd878ac1994e85       2\ta b\tc")
	f.Add("160000 commit 78981922613b2afb6025042ff6bd878ac1994e85       -\tmodule")
	f.Add("100644 blob 78981922613b2afb6025042ff6bd878ac1994e85     BAD\ta")
	f.Fuzz(func(t *testing.T, line string) {
		if file, err := parseTreeLine(line); err == nil {
			require.NotEmpty(t, file.ObjectID)
			require.True(t, strings.HasSuffix(line, file.Path))
		}
	})
}
