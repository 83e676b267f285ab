package syncs

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// recordInodes makes a scan record the inode of each file in directory. The sleep lets the file system's clock pass the last write.
func (f *fixture) recordInodes(t *testing.T, directory string) {
	runShell(t, directory, "sleep 0.05")
	f.RunIn(directory, 0, "changes")
}

func TestSaveRefusesToDropAnIgnoredFileOfARenamedDirectory(t *testing.T) {
	skipWithoutRecordedInodes(t)
	for name, testCase := range map[string]struct {
		files  tree
		script string
	}{
		"ignored name":       {tree{".gitignore": "*.log\n", "old/code": "code"}, "true"},
		"only ignored files": {tree{".gitignore": "*.log\n"}, "true"},
		"edited":             {tree{".gitignore": "*.log\n", "old/code": "code"}, "echo edit >>old/data/a.log"},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			f.SaveFiles("setup", testCase.files)
			f.SaveFiles("setup", tree{"old/data/a.log": "expected"})
			directory := f.CreateCheckout()
			f.recordInodes(t, directory)
			runShell(t, directory, testCase.script+"; echo private >old/data/untracked.log; mv old new")
			require.Contains(t, f.RunIn(directory, 0, "changes").Stderr, "skipped new/data/a.log")
			require.Contains(t, f.RunIn(directory, 1, "save").Stderr, "`cutlog save --include new/data/a.log`")
			f.RunIn(directory, 0, "save", "--include", "new")
			paths := f.Run("ls")
			require.Contains(t, paths, "new/data/a.log\n")
			require.NotRegexp(t, "old/|untracked", paths)
			require.Equal(t, "nothing to save\n", f.RunIn(directory, 0, "save").Stdout)
		})
	}
}

func TestSaveDeletesAMovedIgnoredFileIfItsPathIsGiven(t *testing.T) {
	skipWithoutRecordedInodes(t)
	f := startFixture(t)
	f.SaveFiles("setup", tree{".gitignore": "*.log\n", "old/code": "code", "old/a.log": "expected"})
	directory := f.CreateCheckout()
	f.recordInodes(t, directory)
	runShell(t, directory, "mv old new")
	require.Contains(t, f.RunIn(directory, 1, "save").Stderr, "`cutlog save -- old/a.log`")
	f.RunIn(directory, 0, "save", "--", "old/a.log")
	f.RunIn(directory, 0, "save")
	require.Equal(t, ".gitignore\nnew/code\n", f.Run("ls"))
}

func TestSaveOmitsAnUntrackedIgnoredFileWithTheNameOfADeletedOne(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("setup", tree{".gitignore": ".env\n", "api/main": "api", "api/.env": "PORT=80"})
	directory := f.CreateCheckout()
	f.recordInodes(t, directory)
	runShell(t, directory, "rm -r api; mkdir billing; echo billing >billing/main; echo KEY=secret >billing/.env")
	require.NotContains(t, f.RunIn(directory, 0, "save").Stderr, "billing/.env")
	require.Equal(t, ".gitignore\nbilling/main\n", f.Run("ls"))
}

func TestIncludingARenamedDirectoryAddsOnlyItsTrackedIgnoredFiles(t *testing.T) {
	skipWithoutRecordedInodes(t)
	f := startFixture(t)
	f.SaveFiles("setup", tree{".gitignore": ".env\n", "old/api/main": "api", "old/billing/main": "billing",
		"old/api/.env": "PORT=80", "old/web/.env": "PORT=81"})
	directory := f.CreateCheckout()
	f.recordInodes(t, directory)
	runShell(t, directory, "echo KEY=secret >old/billing/.env; mv old new")
	refusal := f.RunIn(directory, 1, "save").Stderr
	require.Contains(t, refusal, "`cutlog save --include new/api/.env --include new/web/.env`")
	require.Contains(t, refusal, "`cutlog save -- old/api/.env old/web/.env`")
	f.RunIn(directory, 0, "save", "--include", "new")
	require.Equal(t, ".gitignore\nnew/api/.env\nnew/api/main\nnew/billing/main\nnew/web/.env\n", f.Run("ls"))
}

func TestSaveDeletesAFileThatHasACopyWithANewModeInARepository(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("setup", tree{"main": "main", "vendor/LICENSE": "license"})
	directory := f.CreateCheckout()
	runShell(t, directory, "git init --quiet clone; cp vendor/LICENSE clone; sleep 0.05; chmod g+w clone/LICENSE; rm -r vendor")
	f.RunIn(directory, 0, "save")
	require.Equal(t, "main\n", f.Run("ls"))
}

func TestSaveDeletesAFileThatHasAnOmittedCopy(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("setup", tree{".gitignore": "/build/\n*.orig\n", "src/a": "a", "src/b": "b", "src/c": "c", "vendor": submodule})
	directory := f.CreateCheckout()
	f.Run("checkout", filepath.Join(directory, "nested"))
	runShell(t, directory, `mkdir build output; echo '*' >output/.gitignore; git init --quiet clone
		cp -R src build; cp -R src src/a output; cp -R src clone; cp -R src vendor
		mv src/b b.orig; mv src/c build; rm -r src`)
	f.RunIn(directory, 0, "save")
	require.Equal(t, ".gitignore\nvendor\n", f.Run("ls"))
}

func TestSaveRefusesHalfOfAMoveIntoARepository(t *testing.T) {
	skipWithoutRecordedInodes(t)
	for _, repository := range []string{"nested", "vendor"} {
		t.Run(repository, func(t *testing.T) {
			f := startFixture(t)
			f.SaveFiles("setup", tree{"src/parser": "parser", "vendor": submodule})
			directory := f.CreateCheckout()
			f.recordInodes(t, directory)
			runShell(t, directory, "git init --quiet nested; mv src/parser "+repository+"/library")
			refusal := f.RunIn(directory, 1, "save").Stderr
			require.Contains(t, refusal, "src/parser has moved to "+repository+"/library")
			require.Contains(t, refusal, "`cutlog save -- src/parser`")
			f.RunIn(directory, 0, "save", "--", "src/parser")
			require.Equal(t, "vendor\n", f.Run("ls"))
		})
	}
}

func TestExcludedMoveTargetBeyondThePrefixesOverridesAnAllowlist(t *testing.T) {
	for _, target := range []string{"old/a.go", "a.go"} {
		t.Run(target, func(t *testing.T) {
			f := startFixture(t)
			f.SaveFiles("setup", tree{".gitignore": "*\n!*/\n!*.go\n", "src/a.go": "a", "src/b.go": "b"})
			directory := f.CreateCheckout("--prefix", "src")
			runShell(t, directory, "mkdir old; mv src/a.go "+target)
			require.Contains(t, f.RunIn(directory, 1, "save").Stderr, "add it to .cutlog/exclude")
			runShell(t, directory, "echo /"+target+" >>.cutlog/exclude")
			f.RunIn(directory, 0, "save")
			require.Equal(t, ".gitignore\nsrc/b.go\n", f.Run("ls"))
		})
	}
}
