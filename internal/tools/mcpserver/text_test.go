package mcpserver

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// An edit of a CRLF file must equal the plain replacement in its LF form.
func FuzzEditKeepsLineEndings(f *testing.F) {
	f.Add("a\nb\nc", "\nb", "\nx\ny")
	f.Add("a\nb", "b", "b\n")
	f.Add("a\n\n\n", "\n\n", "")
	f.Add("a\r\r\nb\n", "\r", "\n")
	f.Fuzz(func(t *testing.T, base, oldText, newText string) {
		if oldText == "" {
			return
		}
		edited, err := editContent(base, oldText, newText)
		if strings.ContainsAny(base+oldText+newText, "\r\x00") || !strings.Contains(base, "\n") {
			return
		}
		editedCRLF, crlfError := editContent(strings.ReplaceAll(base, "\n", "\r\n"), oldText, newText)
		require.Equal(t, err, crlfError)
		if err == nil {
			require.Equal(t, strings.Index(base, oldText), strings.LastIndex(base, oldText))
			require.Equal(t, strings.Replace(base, oldText, newText, 1), edited)
			require.Equal(t, strings.ReplaceAll(edited, "\n", "\r\n"), editedCRLF)
		}
	})
}
