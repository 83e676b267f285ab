package checkouts

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSaveRefusesToDropAnIgnoredFileOfARenamedDirectory(t *testing.T) {
	for name, testCase := range map[string]struct {
		files  tree
		script string
	}{
		"ignored name":        {tree{".gitignore": "*.log\n", "old/code": "code"}, "true"},
		"ignored directory":   {tree{".gitignore": "data/\n", "old/code": "code"}, "true"},
		"moved rule":          {tree{"old/.gitignore": "*.log\n"}, "true"},
		"only ignored files":  {tree{".gitignore": "*.log\n"}, "true"},
		"rewritten and empty": {tree{".gitignore": "*.log\n", "old/code": "code"}, "rm old/data/a.log; touch old/data/a.log"},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			f.SaveFiles("setup", testCase.files)
			f.SaveFiles("setup", tree{"old/data/a.log": "expected"})
			directory := f.CreateCheckout()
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
	f := startFixture(t)
	f.SaveFiles("setup", tree{".gitignore": "*.log\n", "old/code": "code", "old/a.log": "expected"})
	directory := f.CreateCheckout()
	runShell(t, directory, "mv old new")
	require.Contains(t, f.RunIn(directory, 1, "save").Stderr, "`cutlog save -- old/a.log`")
	f.RunIn(directory, 0, "save", "--", "old/a.log")
	f.RunIn(directory, 0, "save")
	require.Equal(t, ".gitignore\nnew/code\n", f.Run("ls"))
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
	skipWithoutBirthTimes(t)
	for _, repository := range []string{"nested", "vendor"} {
		t.Run(repository, func(t *testing.T) {
			f := startFixture(t)
			f.SaveFiles("setup", tree{"src/parser": "parser", "vendor": submodule})
			directory := f.CreateCheckout()
			// The sleep separates the rename from the write by a tick of the file system's clock.
			runShell(t, directory, "git init --quiet nested; sleep 0.05; mv src/parser "+repository+"/library")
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
