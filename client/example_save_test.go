package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"

	"github.com/civet-labs/cutlog/client"
)

func ExampleAgent_Save() {
	ctx := context.Background()
	store, err := client.Dial(ctx, client.Config{})
	if err != nil {
		log.Fatal(err)
	}
	defer store.Close()
	agent, err := store.OpenAgent(ctx, "renamer")
	if err != nil {
		log.Fatal(err)
	}
	file, err := store.ReadFile(ctx, "src/foo.go")
	if err != nil {
		log.Fatal(err)
	}
	receipt, err := agent.Save(ctx, client.Change{Message: "Rename foo to bar", Files: []client.Operation{
		client.Delete("src/foo.go", client.BaseVersion(file.Version)),
		client.Put("src/bar.go", file.Content, client.BaseVersion(0)).WithMode(file.Mode),
	}})
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(receipt.Status, "at position", receipt.Position)
	for _, conflict := range receipt.Conflicts {
		fmt.Println(conflict.Path, "was changed by", conflict.Agent)
	}
}

// Each version names the previous change as its base, so none waits for an outcome.
func ExampleAgent_Submit() {
	ctx := context.Background()
	store, err := client.Dial(ctx, client.Config{})
	if err != nil {
		log.Fatal(err)
	}
	defer store.Close()
	agent, err := store.OpenAgent(ctx, "drafter")
	if err != nil {
		log.Fatal(err)
	}
	var pending *client.Pending
	base := client.BaseVersion(0)
	for _, draft := range []string{"first", "second", "third"} {
		if pending, err = agent.Submit(client.Change{Files: []client.Operation{client.Put("draft.txt", []byte(draft), base)}}); err != nil {
			log.Fatal(err)
		}
		base = client.BaseSequence(pending.Sequence())
	}
	receipt, err := pending.WaitForOutcome(ctx)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println("sequence", receipt.Sequence, receipt.Status)
}

// A program that numbers its changes can run again after a crash: each is saved once.
func ExampleAgent_SaveAt() {
	ctx := context.Background()
	store, err := client.Dial(ctx, client.Config{})
	if err != nil {
		log.Fatal(err)
	}
	defer store.Close()
	agent, err := store.OpenAgent(ctx, "generator")
	if err != nil {
		log.Fatal(err)
	}
	for index, path := range []string{"generated/a", "generated/b"} {
		change := client.Change{Files: []client.Operation{client.Put(path, []byte("generated\n"), client.BaseVersion(0))}}
		receipt, err := agent.SaveAt(ctx, uint64(index+1), change)
		if errors.Is(err, client.ErrFenced) {
			log.Fatal("another instance has opened this agent")
		} else if err != nil {
			log.Fatal(err)
		}
		fmt.Println(path, receipt.Position)
	}
}

func ExampleAgent_Update() {
	ctx := context.Background()
	store, err := client.Dial(ctx, client.Config{})
	if err != nil {
		log.Fatal(err)
	}
	defer store.Close()
	agent, err := store.OpenAgent(ctx, "editor")
	if err != nil {
		log.Fatal(err)
	}
	receipt, err := agent.Update(ctx, "CHANGES", "Add an entry", func(content []byte, _ bool) ([]byte, error) {
		return append(content, "- Rename foo to bar\n"...), nil
	})
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(receipt.Status, "at position", receipt.Position)
}
