package syncs

import (
	"encoding/binary"
	"testing"
	"unicode/utf16"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
)

func TestCheckoutAcceptsANewVolumeAndNeverSavesItsRecoveryDirectory(t *testing.T) {
	f, directory := startFixture(t), t.TempDir()
	f.SaveFiles("setup", tree{".gitignore": "*\n!*/\n!notes\n", "notes": "1"})
	runShell(t, directory, "mkdir lost+found; echo recovered >lost+found/notes; chmod 0 lost+found")
	defer runShell(t, directory, "chmod 700 lost+found")
	f.Run("checkout", directory)
	f.SaveFiles("other", tree{".gitignore": absent})
	require.Empty(t, f.RunIn(directory, 0, "sync").Stderr)
	runShell(t, directory, "rm notes")
	f.RunIn(directory, 0, "save")
	require.Empty(t, f.Run("ls"))
}

func TestIgnoreFileInUTF16Works(t *testing.T) {
	f := startFixture(t)
	encodeText := func(order binary.AppendByteOrder, text string) (encoded []byte) {
		for _, unit := range utf16.Encode([]rune(text)) {
			encoded = order.AppendUint16(encoded, unit)
		}
		return encoded
	}
	directory := f.CreateCheckout()
	campaigntest.EditFiles(t, directory, tree{"clé": secret, ".env": secret, "source": "1"})
	for _, path := range []string{".gitignore", ".cutlog/exclude"} {
		for _, content := range [][]byte{
			encodeText(binary.LittleEndian, "\ufeffclé\r\n.env\r\n"), encodeText(binary.BigEndian, "\ufeffclé\n.env"),
			append([]byte("clé\n"), encodeText(binary.LittleEndian, ".env\r\n")...),
		} {
			campaigntest.EditFiles(t, directory, tree{path: string(content)})
			require.Regexp(t, "^(added    .gitignore\n)?added    source\n$", f.RunIn(directory, 0, "changes").Stdout, "%q", content)
		}
		campaigntest.EditFiles(t, directory, tree{path: absent})
	}
}
