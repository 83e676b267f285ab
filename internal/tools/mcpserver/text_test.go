package mcpserver

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// An edit of a CRLF file must equal the plain replacement in its LF form.
func FuzzEditKeepsLineEndings(f *testing.F) {
	f.Add("a\nb\nc", "\nb", "\nx\ny", false)
	f.Add("a\nb", "b", "b\n", false)
	f.Add("a\n\n\n", "\n\n", "", false)
	f.Add("a\r\r\nb\n", "\r", "\n", false)
	f.Add("a\n\na\na", "a\n", "\nb", true)
	f.Fuzz(func(t *testing.T, base, oldText, newText string, replacesAll bool) {
		if oldText == "" {
			return
		}
		edit := textEdit{oldText, newText, replacesAll}
		edited, err := editContent(base, edit)
		if strings.ContainsAny(base+oldText+newText, "\r\x00"+byteOrderMark) || !strings.Contains(base, "\n") {
			return
		}
		editedCRLF, crlfError := editContent(strings.ReplaceAll(base, "\n", "\r\n"), edit)
		require.Equal(t, err, crlfError)
		if err == nil {
			require.True(t, replacesAll || strings.Index(base, oldText) == strings.LastIndex(base, oldText))
			require.Equal(t, strings.ReplaceAll(base, oldText, newText), edited)
			require.Equal(t, strings.ReplaceAll(edited, "\n", "\r\n"), editedCRLF)
		}
	})
}
