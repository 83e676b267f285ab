package mounts

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/civet-labs/cutlog/internal/testutil/gittest"
	"github.com/civet-labs/cutlog/internal/tools/git/gitformat"
)

var agentCount = flag.Int("agents", 5, "the number of mounts and checkouts in TestAgentsRenameAnIdentifier")

// Both names exist until the last change, so that each agent's part builds alone. Each agent also edits its lines of one shared file.
func TestAgentsRenameAnIdentifier(t *testing.T) {
	const oldName, newName, alias = "CommandLine", "DefaultFlagSet", "package pflag\n\nvar DefaultFlagSet = CommandLine\n"
	const editCount = 4
	t.Parallel()
	f, source, identifier := startCluster(t), t.TempDir(), regexp.MustCompile(`\b`+oldName+`\b`)
	moduleDirectory, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", "github.com/spf13/pflag").Output()
	require.NoError(t, err)
	require.NoError(t, os.CopyFS(source, os.DirFS(strings.TrimSpace(string(moduleDirectory)))))
	f.Run("import", source)
	f.SaveFiles("setup", tree{"alias.go": alias, "agents.go": "package pflag\n\n", ".gitattributes": "agents.go merge=union\n"})
	f.SaveFiles("setup", tree{"shared.txt": formatSlots("free", *agentCount*editCount), ".gitignore": "sed*\n"})
	expected := gittest.ReadTree(t, f.CreateCheckout())
	delete(expected, "alias.go")
	expected["shared.txt"] = formatSlots("done", *agentCount*editCount)
	assignments, pathCount := make([][]string, *agentCount), 0
	for _, path := range slices.Sorted(maps.Keys(expected)) {
		if identifier.MatchString(expected[path]) && path != "flag.go" {
			assignments[pathCount%*agentCount] = append(assignments[pathCount%*agentCount], path)
			pathCount++
		}
		expected[path] = identifier.ReplaceAllString(expected[path], newName)
	}
	require.Greater(t, pathCount, 30)

	// The cluster's environment has an empty cache directory, in which each agent would compile the standard library.
	buildCache, err := exec.Command("go", "env", "GOCACHE").Output()
	require.NoError(t, err)
	build := "GOCACHE=" + gitformat.QuoteShellWord(strings.TrimSpace(string(buildCache))) + " go build -buildvcs=false ./..."
	formatScript := func(paths []string, edit string) string {
		return fmt.Sprintf(`for path in %s; do sed -i 's/\b%s\b/%s/g' "$path"; done; %s
			%s; cutlog save --rebase --timeout 3m`, strings.Join(paths, " "), oldName, newName, edit, build)
	}
	expectedLines := []string{"package pflag", "", ""}
	var commands []*exec.Cmd
	for index, paths := range assignments {
		line := fmt.Sprintf("const agent%d = %[1]d", index)
		expectedLines = append(expectedLines, line)
		// In a checkout, a sync cannot see that sed has read a file, so there the two take turns.
		var directory string
		editShared := `sed -i "s/^free $slot$/done $slot/" shared.txt`
		if index%3 == 2 {
			directory = f.CreateCheckout()
			editShared = "cutlog sync --timeout 3m; " + editShared
		} else {
			directory = f.startMount().directory
			editShared = `cutlog sync --timeout 3m & while ` + editShared + ` && kill -0 $! 2>/dev/null; do sleep 0.005; done
				wait $! || test $? = 3`
		}
		edit := fmt.Sprintf(`for slot in $(seq %d %d); do %s; cutlog save --rebase --timeout 3m shared.txt; done; echo '%s' >>agents.go`,
			index*editCount, (index+1)*editCount-1, editShared, line)
		commands = append(commands, f.newScriptCommand(directory, formatScript(paths, edit)))
	}
	var group errgroup.Group
	for _, command := range commands {
		group.Go(func() error {
			if output, err := command.CombinedOutput(); err != nil {
				return fmt.Errorf("%w: %s", err, output)
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
	f.startMount().runScript(formatScript([]string{"flag.go"}, "rm alias.go"))

	actual := gittest.ReadTree(t, f.CreateCheckout())
	require.ElementsMatch(t, expectedLines, strings.Split(actual["agents.go"], "\n"))
	expected["agents.go"] = actual["agents.go"]
	require.Equal(t, expected, actual)
	f.startMount("--read-only").runScript(build)
}
