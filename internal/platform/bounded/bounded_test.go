package bounded

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadFileAcceptsExactlyTheLimit(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, []byte("four"), 0o600))
	data, err := ReadFile(path, 4)
	require.NoError(t, err)
	require.Equal(t, "four", string(data))
	_, err = ReadFile(path, 3)
	require.ErrorContains(t, err, path+" has more than 3 bytes")
	_, err = ReadFile(path+".missing", 4)
	require.ErrorIs(t, err, os.ErrNotExist)
}

func TestCheckJSON(t *testing.T) {
	long := strings.Repeat("1", MaxJSONTokenBytes+1)
	for name, test := range map[string]struct{ data, expectedError string }{
		"content":              {`[{"a":1,"content":"` + long + `"}]`, ""},
		"escaped content name": {`{"\u0063ontent":"` + long + `"}`, ""},
		"whitespace":           {`{"a":` + strings.Repeat(" ", len(long)) + `1}`, ""},
		"syntax error":         {`{"a" "` + long + `"}`, ""},
		"other member":         {`{"content":"","path":"` + long + `"}`, `member name "path"`},
		"content array":        {`{"content":["` + long + `"]}`, "the limit is"},
		"content number":       {`{"content":` + long + `}`, "the limit is"},
		"top-level string":     {`"` + long + `"`, "the limit is"},
		"name without a value": {`{"content":{"` + long + `"`, "member name at offset 12"},
		"nesting":              {strings.Repeat(`[{"a":`, maxJSONDepth), "nested"},
		"most members":         {`{` + strings.Repeat(`"a":1,`, maxJSONMembers-1) + `"a":1}`, ""},
		"too many members":     {`{` + strings.Repeat(`"a":1,`, maxJSONMembers) + `"a":1}`, "members"},
	} {
		if err := CheckJSON([]byte(test.data), "content"); test.expectedError == "" {
			require.NoError(t, err, name)
		} else {
			require.ErrorContains(t, err, test.expectedError, name)
		}
	}
}
