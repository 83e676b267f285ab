package campaign

import (
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// findAdvisedCommands returns the arguments of the advised `cutlog save --include`, and the advised shell command that excludes the paths.
func findAdvisedCommands(t *testing.T, stderr string) (includeArguments []string, excludeScript string) {
	match := regexp.MustCompile("`cutlog (save --include [^`]*)`.*`([^`]* >> .cutlog/exclude)`").FindStringSubmatch(stderr)
	require.NotNil(t, match, stderr)
	return strings.Fields(match[1]), match[2]
}

// excludeRefusedPaths requires that a save in the checkout at root is refused, and runs the advised exclusion.
func (f *fixture) excludeRefusedPaths(root string) {
	_, excludeScript := findAdvisedCommands(f.t, f.runIn(root, 1, "save").Stderr)
	runShell(f.t, root, excludeScript)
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
				f, prefix := &fixture{f.Cluster, t, f.store}, name+"-"+command
				f.saveFiles("setup", prependDirectory(prefix, tree{".gitignore": test.rule, "tools/make/a.go": "1", "tools/make/b.go": "2"}))
				root := f.createCheckout("--prefix", prefix)
				ignored := tree{"api/.env": secret + "PORT=80\n"}
				if test.rule == "keys/" {
					ignored = tree{"api/keys/key": secret}
				}
				editFiles(t, root, prependDirectory(prefix, ignored))
				position := f.saveFiles("other", tree{prefix + "/.gitignore": ""})
				f.runIn(root, 0, "sync")
				runShell(t, filepath.Join(root, prefix), test.script)
				f.runIn(root, 1, "save")
				arguments, excludeScript := findAdvisedCommands(t, f.runIn(root, 1, "save").Stderr)
				require.Equal(t, position+"\n", f.Run("head"))
				if command == "exclude" {
					runShell(t, root, excludeScript)
					arguments = []string{"save"}
				}
				f.runIn(root, 0, arguments...)
				require.Equal(t, command == "include", strings.Contains(f.Run("ls"), prefix+"/"+test.path))
			})
		}
	}
}

func TestAdvisedExclusionQuotesItsPath(t *testing.T) {
	f := startFixture(t)
	directory := f.createWithheldCheckout(".env\n", tree{}, tree{".env": secret})
	editFiles(t, directory, tree{"it's [a] \\c*py\n$HOME ": secret})
	require.Contains(t, f.runIn(directory, 1, "import", ".", "--directory", "--replace").Stderr, "withheld")
	f.excludeRefusedPaths(directory)
	require.Equal(t, "nothing to save\n", f.runIn(directory, 0, "save").Stdout)
}

func TestRegeneratedWithheldDirectoryFollowsItsParent(t *testing.T) {
	f := startFixture(t)
	directory := f.createWithheldCheckout("/api/out/\n", tree{"api/main.go": "1"}, tree{"api/out/key": secret})
	runShell(t, directory, "rm -r api/out; mkdir api/out; echo new >api/out/other; mv api service")
	f.runIn(directory, 0, "save")
	require.Equal(t, ".gitignore\nservice/main.go\n", f.Run("ls"))
}

func TestNewFileInAPartlyTrackedCopyOfAWithheldDirectoryIsRefused(t *testing.T) {
	f := startFixture(t)
	directory := f.createWithheldCheckout("private/\n", tree{"LICENSE": "MIT"}, tree{"api/private/LICENSE": "MIT", "api/private/key": secret})
	runShell(t, directory, "cp -r api web; rm web/private/key")
	f.runIn(directory, 0, "save")
	editFiles(t, directory, tree{"web/private/other": "new"})
	require.Contains(t, f.runIn(directory, 1, "save").Stderr, "web/private/other")
}

func TestUnrelatedEditsAreSavedBesideOmittedFiles(t *testing.T) {
	f := startFixture(t)
	directory := f.createWithheldCheckout(".env\ndist/\n",
		tree{"src/__init__.py": "", "src/page": "1", "src/old": "2"}, tree{".env": secret, "dist/page": "1", "dist/bundle": "3"})
	editFiles(t, directory, tree{"build/__init__.py": ""})
	f.saveFiles("other", tree{".gitignore": "build/\n"})
	f.runIn(directory, 0, "sync")
	runShell(t, directory, "rm src/__init__.py src/page; echo PORT=2 >>.env; echo 4 >dist/bundle; echo 5 >src/bundle")
	f.runIn(directory, 0, "save")
	runShell(t, directory, "echo 6 >dist/log; mv src/old src/new")
	f.runIn(directory, 0, "save")
	require.Equal(t, ".gitignore\nsrc/bundle\nsrc/new\n", f.Run("ls"))
}
