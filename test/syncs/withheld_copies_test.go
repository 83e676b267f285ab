package syncs

import (
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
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

func TestSaveRefusesAPossibleCopyOrMoveUntilAnAdvisedCommandRuns(t *testing.T) {
	f := startFixture(t)
	for name, test := range map[string]struct{ rule, script, path string }{
		"package":     {"keys/", "mv tools/make tools/keys; echo a >tools/keys/a.go; echo b >tools/keys/b.go", "tools/keys/b.go"},
		"same-path":   {"keys/", "rm -r api/keys; mv tools/make api/keys; echo a >api/keys/a.go; echo b >api/keys/b.go", "api/keys/b.go"},
		"moved-into":  {"keys/", "rm tools/make/a.go; echo edit >api/keys/c.go", "api/keys/c.go"},
		"moved-over":  {".env", "mv tools/make/a.go api/.env", "api/.env"},
		"rewritten":   {".env", "sed s/80/81/ api/.env >settings; rm api/.env", "settings"},
		"copied":      {"/api/.env", "cp api/.env copy", "copy"},
		"extracted":   {"keys/", "mv api/keys/key extracted", "extracted"},
		"edited-copy": {"/api/.env", "mkdir web; cp api/.env web; echo HOST=2 >>web/.env", "web/.env"},
	} {
		for _, command := range []string{"include", "exclude"} {
			t.Run(name+"-"+command, func(t *testing.T) {
				f, prefix := &fixture{f.WithTest(t)}, name+"-"+command
				f.SaveFiles("setup", campaigntest.PrependDirectory(prefix,
					tree{".gitignore": test.rule, "tools/make/a.go": "1", "tools/make/b.go": "2"}))
				root := f.CreateCheckout("--prefix", prefix)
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
					arguments = []string{"save"}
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
	f.RunIn(directory, 0, "save")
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

func TestUnrelatedEditsAreSavedBesideOmittedFiles(t *testing.T) {
	f := startFixture(t)
	directory := f.createWithheldCheckout(".env\ndist/\n",
		tree{"src/__init__.py": "", "src/page": "1", "src/old": "2"}, tree{".env": secret, "dist/page": "1", "dist/bundle": "3"})
	campaigntest.EditFiles(t, directory, tree{"build/__init__.py": ""})
	f.SaveFiles("other", tree{".gitignore": "build/\n"})
	f.RunIn(directory, 0, "sync")
	runShell(t, directory, "rm src/__init__.py src/page; echo PORT=2 >>.env; echo 4 >dist/bundle; echo 5 >src/bundle")
	f.RunIn(directory, 0, "save")
	runShell(t, directory, "echo 6 >dist/log; mv src/old src/new")
	f.RunIn(directory, 0, "save")
	require.Equal(t, ".gitignore\nsrc/bundle\nsrc/new\n", f.Run("ls"))
}
