package mounts

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// formatVersion returns a content whose length also identifies it.
func formatVersion(version int) string { return strings.Repeat(fmt.Sprintln(version), version+1) }

func checkVersionIsWhole(path string) error {
	var version int
	content, err := os.ReadFile(path)
	if err == nil {
		_, err = fmt.Sscan(string(content), &version)
	}
	if err == nil && string(content) != formatVersion(version) {
		err = fmt.Errorf("%s has the torn content %q", path, content)
	}
	return err
}

func TestProgramsWorkDuringSyncsAndSaves(t *testing.T) {
	const roundCount = 6
	sharedPaths := []string{"d/lazy", "d/claimed", "e/f/lazy"}
	buildVersion := func(version int) tree {
		files := tree{}
		for _, path := range sharedPaths {
			files[path] = formatVersion(version)
		}
		return files
	}
	f := startFixture(t, buildVersion(0))
	mounted := f.startMount()
	mounted.runScript("touch d/claimed")

	ctx, stopPrograms := context.WithCancel(t.Context())
	defer stopPrograms()
	var programs errgroup.Group
	repeatStep := func(step func() error) {
		programs.Go(func() (err error) {
			for err == nil && ctx.Err() == nil {
				err = step()
			}
			return err
		})
	}
	for _, path := range sharedPaths {
		repeatStep(func() error {
			if _, err := os.ReadDir(filepath.Dir(mounted.getPath(path))); err != nil {
				return err
			}
			return checkVersionIsWhole(mounted.getPath(path))
		})
	}
	written, writeCount := tree{}, 0
	repeatStep(func() error {
		path, content := fmt.Sprint("d/own", writeCount%50), fmt.Sprint(writeCount)
		written[path], writeCount = content, writeCount+1
		if err := os.WriteFile(mounted.getPath("temporary.o"), []byte(content), 0o666); err != nil {
			return err
		}
		return os.Rename(mounted.getPath("temporary.o"), mounted.getPath(path))
	})
	mounted.writeFile(".cutlog/exclude", "*.o\n")
	for version := 1; version <= roundCount; version++ {
		f.SaveFiles("other", buildVersion(version))
		mounted.runCommand(0, "sync")
		for _, path := range sharedPaths {
			require.Equal(t, formatVersion(version), mounted.readFile(path))
		}
		mounted.runCommand(0, "save")
	}
	stopPrograms()
	require.NoError(t, programs.Wait())
	mounted.runCommand(0, "save")
	expected := buildVersion(roundCount)
	maps.Copy(expected, written)
	require.Equal(t, expected, f.startMount().readTree())
}
