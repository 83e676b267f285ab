// Command cutlog runs cutlog's servers and is its command-line client.
package main

import (
	"os"

	"github.com/civet-labs/cutlog/internal/cli"
)

func main() { os.Exit(cli.Run(os.Args[1:])) }
