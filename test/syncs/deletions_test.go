package syncs

import (
	"cmp"
	"fmt"
	"maps"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDeletionThatMayBeHalfOfAMoveNeedsConsent(t *testing.T) {
	f := startFixture(t)
	const logRule, envRule, rewrite = "*.log\n", ".env\n", "cp old/a.log new; echo HOST=a >>new; rm old/a.log; "
	for name, test := range map[string]struct {
		files                                         tree
		prefix, setup, script, arrivingRule, expected string
	}{
		"ignored-name":        {files: tree{".gitignore": logRule}, script: "echo edit >>old/a.log; mv old new"},
		"ignored-directory":   {files: tree{".gitignore": "old/\nnew/\n"}, script: "mv old new"},
		"moved-rule":          {files: tree{"old/.gitignore": logRule}, script: "mv old new"},
		"recreated-directory": {files: tree{".gitignore": logRule}, script: "mv old new; mkdir old"},
		"empty-file":          {files: tree{".gitignore": logRule, "old/a.log": ""}, script: "mv old new"},
		"ignored-copy":        {files: tree{".gitignore": logRule}, script: "cp -R old new; rm -r old"},
		"rule-above-prefix":   {files: tree{".gitignore": logRule}, prefix: "old", script: "mv old/a.log old/b.log"},
		"nested-repository":   {script: "git init --quiet new; cp -R old new; rm -r old", expected: "nested git repository"},
		"into-submodule":      {files: tree{"vendor": submodule}, script: "mv old/a.log vendor", expected: "submodule's directory"},
		"beyond-prefixes":     {prefix: "old", script: "mkdir -p pkg/a; mv old/a.log pkg/a", expected: "outside the checkout's prefixes"},
		"moved-submodule":     {files: tree{"old/a.log": submodule}, script: "mv old new", expected: "deleted submodule"},
		"copied-submodule":    {files: tree{"old/a.log": submodule}, script: "cp -R old/a.log new; rmdir old/a.log", expected: "submodule"},
		"preserved-file":      {script: "mkdir ../.cutlog/preserved; mv old/a.log ../.cutlog/preserved", expected: ".cutlog/preserved"},
		"over-withheld-file": {
			files: tree{".gitignore": envRule}, setup: "echo KEY=1 >.env", arrivingRule: "*.o\n", script: rewrite + "mv new .env", expected: ".env",
		},
		"into-withheld-directory": {
			files: tree{".gitignore": "keys/\n"}, setup: "mkdir keys; echo KEY=1 >keys/a", arrivingRule: "*.o\n",
			script: rewrite + "mv new keys/b", expected: "keys",
		},
		"newly-ignored-target": {setup: rewrite + "mv new new.o", arrivingRule: "*.o\n", expected: "new.o"},
	} {
		for consent, arguments := range map[string][]string{"flag": nil, "path": {"save", ".", "old/a.log"}} {
			t.Run(name+"-"+consent, func(t *testing.T) {
				f, name, files := &fixture{f.WithTest(t)}, name+"-"+consent, tree{"old/a.log": "PORT=80\n"}
				maps.Copy(files, test.files)
				root, directory := f.createPrefixedCheckout(name, test.prefix, files)
				runShell(t, directory, test.setup)
				if test.arrivingRule != "" {
					f.SaveFiles("other", tree{name + "/.gitignore": test.arrivingRule})
					f.RunIn(root, 0, "sync")
				}
				runShell(t, directory, test.script)
				position := f.GetHead()
				f.RunIn(directory, 1, "save", ".")
				refusal := f.RunIn(directory, 1, "save", "-m", "It's a move").Stderr
				require.Contains(t, refusal, cmp.Or(test.expected, "matches an ignore rule"))
				require.Equal(t, position, f.GetHead())
				var output string
				if arguments == nil {
					output = f.runAdvisedCommand(root, refusal)
					require.Contains(t, f.Run("show", fmt.Sprint(position+1)), "It's a move")
				} else {
					output = f.RunIn(directory, 0, arguments...).Stderr
				}
				require.Contains(t, output, "cutlog: deleted "+name+"/old/a.log\n")
				require.NotContains(t, f.listFiles(name), "old/a.log")
			})
		}
	}
}

func TestOrdinaryDeletionNeedsNoConsent(t *testing.T) {
	f := startFixture(t)
	for name, test := range map[string]struct {
		script    string
		arguments []string
	}{
		"ignored-target":         {script: "mkdir build; mv old/a build; mv old/b b.orig"},
		"empty-submodule":        {script: "rm -r old; mkdir empty"},
		"ignored-repository":     {script: "git init --quiet build; mv old build"},
		"excluded-repository":    {script: "git init --quiet clone; mv old clone; echo clone >../.cutlog/exclude"},
		"excluded-with-negation": {script: "git init --quiet kept; mv old kept; echo kept >../.cutlog/exclude"},
		"unselected-omission":    {script: "git init --quiet clone; rm old/*", arguments: []string{"old"}},
		"absent-directory":       {script: "rm -r old; rmdir vendor", arguments: []string{"old", "vendor"}},
	} {
		t.Run(name, func(t *testing.T) {
			f := &fixture{f.WithTest(t)}
			_, directory := f.createPrefixedCheckout(name, "",
				tree{".gitignore": "/build/\n*.orig\n!kept\n", "old/a": "a", "old/b": "b", "vendor": submodule})
			runShell(t, directory, test.script)
			stderr := f.RunIn(directory, 0, append([]string{"save"}, test.arguments...)...).Stderr
			require.Contains(t, stderr, fmt.Sprintf("cutlog: deleted %s/old/a\ncutlog: deleted %[1]s/old/b\n", name))
			require.NotRegexp(t, "old|build|orig|clone|kept", f.listFiles(name))
		})
	}
}

func TestIncludeSavesOnlyTheIgnoredFilesThatItNames(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("setup", tree{".gitignore": ".env\ndata/\n", "old/main": "main", "old/.env": "PORT=80", "old/data/a": "a"})
	directory := f.CreateCheckout()
	runShell(t, directory, "mkdir old/billing; echo KEY=secret | tee old/billing/.env old/data/b; mv old new")
	require.Contains(t, f.RunIn(directory, 1, "save", "--allow-deletions", "--include", "new/data").Stderr, "new/data is ignored")
	f.RunIn(directory, 0, "save", "--allow-deletions", "--include", "new", "--include", "new/.env", "--include", "new/data/a")
	require.Equal(t, ".gitignore\nnew/.env\nnew/data/a\nnew/main\n", f.Run("ls"))
	require.Equal(t, "nothing to save\n", f.RunIn(directory, 0, "save").Stdout)
}

func TestMvCompletesTheMoveOfASubmodule(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("setup", tree{"third_party/README": "readme\n", "third_party/zlib": submodule})
	directory := f.CreateCheckout()
	runShell(t, directory, "git init --quiet third_party/zlib; mv third_party vendor")
	require.Contains(t, f.RunIn(directory, 1, "save").Stderr, "third_party/README is deleted")
	f.RunIn(directory, 0, "mv", ":/third_party/zlib", ":/vendor/zlib")
	f.RunIn(directory, 0, "sync")
	f.RunIn(directory, 0, "save", "--allow-deletions")
	require.Equal(t, "vendor/README\nvendor/zlib\n", f.Run("ls"))
}

func TestSaveBelowAReplacedFileAdvisesItsDirectory(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("setup", tree{"x": "file\n", "y": "file\n"})
	directory := f.CreateCheckout()
	runShell(t, directory, "rm x y; mkdir -p x/a; echo new >x/a/new; echo other >x/other")
	require.Contains(t, f.RunIn(directory, 1, "save", "x/a/new").Stderr, "`cutlog save -- x/a/new x`")
	f.RunIn(directory, 0, "save", "--", "x/a/new", "x")
	require.Equal(t, "x/a/new\nx/other\ny\n", f.Run("ls"))
}
