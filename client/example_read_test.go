package client_test

import (
	"context"
	"fmt"
	"log"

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
