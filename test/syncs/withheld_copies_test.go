package syncs

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// findAdvisedCommands returns the arguments of the advised `cutlog save --include`, and the advised shell command that excludes the paths.
func findAdvisedCommands(t *testing.T, stderr string) (includeArguments []string, excludeScript string) {
	match := regexp.MustCompile("`cutlog (save --include [^`]*)`.*`([^`]* >> .cutlog/exclude)`").FindStringSubmatch(stderr)
	require.NotNil(t, match, stderr)
	return strings.Fields(match[1]), match[2]
}

// excludeRefusedPaths requires that a save in the checkout at root is refused, and runs the advised exclusion.
func (f *fixture) excludeRefusedPaths(root string) {
	_, excludeScript := findAdvisedCommands(f.T, f.RunIn(root, 1, "save").Stderr)
	runShell(f.T, root, excludeScript)
}

func TestSaveRefusesAPossibleCopyUntilAnAdvisedCommandRuns(t *testing.T) {
	f := startFixture(t)
	for name, test := range map[string]struct{ rule, script, path string }{
		"package":              {"keys/", "mv tools/make tools/keys; echo a >tools/keys/a.go; echo b >tools/keys/b.go", "tools/keys/b.go"},
		"copied":               {"/api/.env", "cp api/.env copy", "copy"},
		"extracted":            {"keys/", "mv api/keys/key extracted", "extracted"},
		"extracted-and-edited": {"keys/", "mv api/keys/key extracted; echo HOST=2 >>extracted", "extracted"},
		"edited-copy":          {"/api/.env", "mkdir web; cp api/.env web; echo HOST=2 >>web/.env", "web/.env"},
	} {
		for _, command := range []string{"include", "exclude"} {
			t.Run(name+"-"+command, func(t *testing.T) {
				f, prefix := &fixture{f.WithTest(t)}, name+"-"+command
				f.SaveFiles("setup", campaigntest.PrependDirectory(prefix,
					tree{".gitignore": test.rule, "tools/make/a.go": "1", "tools/make/b.go": "2"}))
				root := f.CreateCheckout("--prefix", prefix)
				if name == "extracted-and-edited" {
					skipWithoutBirthTimes(t)
				}
				ignored := tree{"api/.env": secret + "PORT=80\n"}
				if test.rule == "keys/" {
					ignored = tree{"api/keys/key": secret}
				}
				campaigntest.EditFiles(t, root, campaigntest.PrependDirectory(prefix, ignored))
				position := f.SaveFiles("other", tree{prefix + "/.gitignore": ""})
				f.RunIn(root, 0, "sync")
				runShell(t, filepath.Join(root, prefix), test.script)
				f.RunIn(root, 1, "save")
				arguments, excludeScript := findAdvisedCommands(t, f.RunIn(root, 1, "save").Stderr)
				require.Equal(t, position+"\n", f.Run("head"))
				if command == "exclude" {
					runShell(t, root, excludeScript)
					arguments = []string{"save", "--allow-deletions"}
				}
				f.RunIn(root, 0, arguments...)
				require.Equal(t, command == "include", strings.Contains(f.Run("ls"), prefix+"/"+test.path))
			})
		}
	}
}

func TestAdvisedExclusionQuotesItsPath(t *testing.T) {
	f := startFixture(t)
	directory := f.createWithheldCheckout(".env\n", tree{}, tree{".env": secret})
	campaigntest.EditFiles(t, directory, tree{"it's [a] \\c*py\n$HOME ": secret})
	require.Contains(t, f.RunIn(directory, 1, "import", ".", "--directory", "--replace").Stderr, "withheld")
	f.excludeRefusedPaths(directory)
	require.Equal(t, "nothing to save\n", f.RunIn(directory, 0, "save").Stdout)
}

func TestRegeneratedWithheldDirectoryFollowsItsParent(t *testing.T) {
	f := startFixture(t)
	directory := f.createWithheldCheckout("/api/out/\n", tree{"api/main.go": "1"}, tree{"api/out/key": secret})
	runShell(t, directory, "rm -r api/out; mkdir api/out; echo new >api/out/other; mv api service")
	f.RunIn(directory, 0, "save", "--allow-deletions")
	require.Equal(t, ".gitignore\nservice/main.go\n", f.Run("ls"))
}

func TestNewFileInAPartlyTrackedCopyOfAWithheldDirectoryIsRefused(t *testing.T) {
	f := startFixture(t)
	directory := f.createWithheldCheckout("private/\n", tree{"LICENSE": "MIT"}, tree{"api/private/LICENSE": "MIT", "api/private/key": secret})
	runShell(t, directory, "cp -r api web; rm web/private/key")
	f.RunIn(directory, 0, "save")
	campaigntest.EditFiles(t, directory, tree{"web/private/other": "new"})
	require.Contains(t, f.RunIn(directory, 1, "save").Stderr, "web/private/other")
}

func skipWithoutBirthTimes(t *testing.T) {
	root, err := os.OpenRoot(t.TempDir())
	require.NoError(t, err)
	defer root.Close()
	if localfs.GetBirthTime(root, ".") == 0 {
		t.Skip("the file system of TMPDIR has no birth times")
	}
}

func TestCopyStaysRefusedAfterItOrItsOriginalIsEdited(t *testing.T) {
	f := startFixture(t)
	directory := f.createWithheldCheckout(".env\n", tree{}, tree{".env": secret})
	for _, script := range []string{"cp .env copy", "echo PORT=1 >>.env", "echo PORT=2 >>copy"} {
		runShell(t, directory, script)
		require.Contains(t, f.RunIn(directory, 1, "save").Stderr, "copy has the name or the content")
	}
	runShell(t, directory, "rm copy")
	f.RunIn(directory, 0, "changes")
	runShell(t, directory, "echo public >copy")
	f.RunIn(directory, 0, "save")
	require.Equal(t, ".gitignore\ncopy\n", f.Run("ls"))
}

// These are the documented limits: only a path, a name, an inode or exact content identifies a withheld file.
func TestEditedCopyWithAnotherNameIsAnOrdinaryEdit(t *testing.T) {
	f := startFixture(t)
	directory := f.createWithheldCheckout(".env\n", tree{"tracked": "1"}, tree{".env": secret + "HOST=old\n"})
	runShell(t, directory, "cp .env tracked; sed s/old/new/ .env >settings")
	require.Equal(t, "added    settings\nmodified tracked\n", f.RunIn(directory, 0, "changes").Stdout)
	f.RunIn(directory, 0, "save")
	require.Equal(t, ".gitignore\nsettings\ntracked\n", f.Run("ls"))
}

func TestDeletedWithheldCopyDoesNotRefuseAnEditedMove(t *testing.T) {
	f, source := startFixture(t), formatNumberedLines("setting", 30)
	directory := f.createWithheldCheckout("/build/\n", tree{"src/m.py": source}, tree{"build/m.py": source + "# built\n"})
	runShell(t, directory, "rm -r build")
	f.RunIn(directory, 0, "changes")
	runShell(t, directory, "mv src lib; echo import os >>lib/m.py")
	f.RunIn(directory, 0, "save")
	require.Equal(t, ".gitignore\nlib/m.py\n", f.Run("ls"))
}
