package syncs

import (
	"cmp"
	"fmt"
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// Each file of the model has one "id" line, which follows it through every rename, amid repeated lines. Each edit adds a unique line.
var (
	idLine     = regexp.MustCompile(`(?m)^id \d+$`)
	editLine   = regexp.MustCompile(`(?m)^edit \d+$`)
	markerLine = regexp.MustCompile(`(?m)^(<<<<<<< .*|=======|>>>>>>> .*)\n`)
)

const (
	modelIgnoreRules = "*.log\n.env\n"
	nestedRepository = "nested"
)

// countLines counts the files that have each line which pattern matches.
func countLines(pattern *regexp.Regexp, files tree) map[string]int {
	counts := map[string]int{}
	for _, content := range files {
		for _, line := range slices.Compact(slices.Sorted(slices.Values(pattern.FindAllString(content, -1)))) {
			counts[line]++
		}
	}
	return counts
}

func (m *model) generateName(prefix string) string {
	m.nameCount++
	return fmt.Sprint(prefix, m.nameCount)
}

// generateFile returns a new file in directory. The ignore rules match a fifth of them.
func (m *model) generateFile(directory string) (filePath, content string) {
	filePath = path.Join(directory, m.generateName("f"))
	if m.random.IntN(5) == 0 {
		filePath += ".log"
	}
	return filePath, m.generateName("id ") + "\n" + strings.Repeat("{\n\n}\n}\n", 3)
}

func (m *model) insertLine(content, line string) string {
	lines := slices.Collect(strings.Lines(content))
	return strings.Join(slices.Insert(lines, m.random.IntN(len(lines)+1), line+"\n"), "")
}

// pickFile returns a path of files that has an id line, and is not in the nested repository.
func (m *model) pickFile(files tree) (filePath string, isFound bool) {
	paths := slices.DeleteFunc(slices.Sorted(maps.Keys(files)), func(path string) bool {
		return !idLine.MatchString(files[path]) || strings.HasPrefix(path, nestedRepository)
	})
	if len(paths) == 0 {
		return "", false
	}
	return paths[m.random.IntN(len(paths))], true
}

// saveAsOtherAgent makes one random change in the store. It may lose against a concurrent save of the checkout.
func (m *model) saveAsOtherAgent() {
	position := m.GetHead()
	stored, files := m.readStore(position), tree{}
	source, isFound := m.pickFile(stored)
	directory, target := path.Dir(source), path.Join(path.Dir(source), m.generateName("r")+path.Ext(source))
	switch choice := m.random.IntN(12); {
	case choice < 2 || !isFound:
		filePath, content := m.generateFile(cmp.Or(strings.TrimPrefix(directory, "."), m.generateName("d")))
		files[filePath] = content
	case choice < 6:
		files[source] = m.insertLine(stored[source], m.generateName("other "))
	case choice < 8:
		files[source], files[target] = absent, stored[source]
	case choice == 8:
		files[source], files[target] = absent, m.insertLine(stored[source], m.generateName("other "))
		m.isUntraceable[idLine.FindString(stored[source])] = true
	case choice == 9:
		newDirectory := m.generateName("d")
		for filePath, content := range stored {
			if path.Dir(filePath) == directory {
				files[filePath], files[path.Join(newDirectory, path.Base(filePath))] = absent, content
			}
		}
	case choice == 10:
		files[source] = absent
	default:
		files[".gitignore"] = strings.TrimPrefix(modelIgnoreRules, stored[".gitignore"])
	}
	ctx, change := testcluster.NewContext(m.T), client.Change{}
	entries, err := m.Store.NewSnapshot(position).StatFiles(ctx, slices.Sorted(maps.Keys(files)))
	require.NoError(m.T, err)
	for _, entry := range entries {
		operation := client.Put(entry.Path, []byte(files[entry.Path]), client.BaseVersion(entry.Version))
		if files[entry.Path] == absent {
			operation = client.Delete(entry.Path, client.BaseVersion(entry.Version))
		}
		change.Files = append(change.Files, operation)
	}
	receipt, err := m.otherAgent.Save(ctx, change)
	require.NoError(m.T, err)
	m.logStep("other agent: %s at %d: %v", receipt.Status, receipt.Position, slices.Sorted(maps.Keys(files)))
}

// editAsUser makes one random local edit.
func (m *model) editAsUser() {
	before := m.readCheckout()
	source, isFound := m.pickFile(before)
	if !isFound {
		return
	}
	directory, script := path.Dir(source), ""
	switch choice := m.random.IntN(20); {
	case choice < 7:
		campaigntest.EditFiles(m.T, m.directory, tree{source: m.insertLine(before[source], m.generateName("edit "))})
	case choice < 10:
		filePath, content := m.generateFile(directory)
		source = filePath
		campaigntest.EditFiles(m.T, m.directory, tree{filePath: m.insertLine(content, m.generateName("edit "))})
	case choice < 12:
		script = "rm " + source
	case choice < 14:
		script = fmt.Sprintf("mv %s %s/%s%s", source, directory, m.generateName("m"), path.Ext(source))
	case choice < 16:
		script = fmt.Sprintf("mv %s %s", directory, m.generateName("d"))
	case choice == 16:
		script = fmt.Sprintf("mkdir -p %s/.git; mv %s %[1]s", nestedRepository, source)
	case choice == 17 && before[".gitignore"] == modelIgnoreRules:
		script = fmt.Sprintf("echo %s >%s/.env", m.generateName("SECRET="), directory)
	default: // undo the changes since some position
		if content, hadFile := m.readStore(1 + m.random.Uint64N(m.syncedPosition))[source]; hadFile {
			campaigntest.EditFiles(m.T, m.directory, tree{source: content})
		}
	}
	runShell(m.T, m.directory, script)
	m.logStep("user: %s", cmp.Or(script, "write "+source))
	remaining := countLines(idLine, m.readCheckout())
	for id := range countLines(idLine, before) {
		if remaining[id] == 0 {
			m.isDeleted[id] = true
		}
	}
}
