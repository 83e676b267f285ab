package syncs

import (
	"encoding/binary"
	"os/exec"
	"regexp"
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

func encodeUTF16(order binary.AppendByteOrder, text string) (encoded []byte) {
	for _, unit := range utf16.Encode([]rune(text)) {
		encoded = order.AppendUint16(encoded, unit)
	}
	return encoded
}

func TestIgnoreFileInUTF16Works(t *testing.T) {
	f := startFixture(t)
	directory := f.CreateCheckout()
	campaigntest.EditFiles(t, directory, tree{"clé": secret, ".env": secret, "source": "1"})
	for _, path := range []string{".gitignore", ".cutlog/exclude"} {
		for _, content := range [][]byte{
			encodeUTF16(binary.LittleEndian, "\ufeffclé\r\n.env\r\n"), encodeUTF16(binary.BigEndian, "\ufeffclé\n.env"),
			append([]byte("clé\n"), encodeUTF16(binary.LittleEndian, ".env\r\n")...),
		} {
			campaigntest.EditFiles(t, directory, tree{path: string(content)})
			require.Regexp(t, "^(added    .gitignore\n)?added    source\n$", f.RunIn(directory, 0, "changes").Stdout, "%q", content)
		}
		campaigntest.EditFiles(t, directory, tree{path: absent})
	}
}

func TestAdvisedExclusionKeepsTheEncodingOfTheExcludeFile(t *testing.T) {
	if _, err := exec.LookPath("iconv"); err != nil {
		t.Skip("needs iconv")
	}
	f := startFixture(t)
	for _, order := range []binary.AppendByteOrder{binary.LittleEndian, binary.BigEndian} {
		f.SaveFiles("setup", tree{".gitignore": ".env\n"})
		directory := f.CreateCheckout()
		campaigntest.EditFiles(t, directory, tree{".env": secret, "notes": "1", ".cutlog/exclude": string(encodeUTF16(order, "\ufeffnotes"))})
		f.SaveFiles("other", tree{".gitignore": absent})
		f.RunIn(directory, 0, "sync")
		campaigntest.EditFiles(t, directory, tree{"copié": secret})
		runShell(t, directory, regexp.MustCompile("`(printf [^`]*)`").FindStringSubmatch(f.RunIn(directory, 1, "save").Stderr)[1])
		require.Equal(t, "nothing to save\n", f.RunIn(directory, 0, "save").Stdout)
	}
}
