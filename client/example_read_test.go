package client_test

import (
	"context"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
)

// A build reads one exact position, however many agents are saving.
func ExampleSnapshot_ReadTree() {
	ctx := context.Background()
	store, err := client.Dial(ctx, client.Config{})
	if err != nil {
		log.Fatal(err)
	}
	defer store.Close()

	snapshot, err := store.OpenSnapshot(ctx, "") // the head; or "9001", or a tag
	if err != nil {
		log.Fatal(err)
	}
	for file, err := range snapshot.ReadTree(ctx, "src") {
		if err != nil {
			log.Fatal(err)
		}
		fmt.Printf("%s has %d bytes at position %d\n", file.Path, len(file.Content), snapshot.Position())
	}
}

// A follower stores each event's position, and resumes after it.
func ExampleClient_FollowHistory() {
	ctx := context.Background()
	store, err := client.Dial(ctx, client.Config{})
	if err != nil {
		log.Fatal(err)
	}
	defer store.Close()

	var lastPosition uint64 // loaded from the follower's own storage
	for event, err := range store.FollowHistory(ctx, client.HistoryFilter{From: lastPosition + 1, Prefix: "src", Limit: 1}) {
		if err != nil {
			log.Fatal(err)
		}
		if event.Change != nil {
			fmt.Printf("%d: change of %s %s\n", event.Position, event.Change.Agent, event.Change.Status)
		}
	}
}

// testExamples runs the examples, which need a cluster, on an empty history.
func (f readFixture) testExamples(t *testing.T) {
	f.saveOperations(t, client.Put("src/main.go", []byte("package main\n"), client.Base{}))
	t.Setenv("CUTLOG_SERVER", strings.Join(f.Servers, ","))
	output, err := os.Create(filepath.Join(t.TempDir(), "output"))
	require.NoError(t, err)
	defer output.Close()
	stdout := os.Stdout
	os.Stdout = output
	ExampleSnapshot_ReadTree()
	ExampleClient_FollowHistory()
	os.Stdout = stdout
	printed, err := os.ReadFile(output.Name())
	require.NoError(t, err)
	require.Equal(t, "src/main.go has 13 bytes at position 1\n1: change of alice applied\n", string(printed))
}
