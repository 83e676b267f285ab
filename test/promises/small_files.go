package promises

import (
	"bytes"
	"fmt"
	"strings"
)

// boundarySizes surround the sizes at which the encoding of a file, or the buffer of an HTTP body, changes.
var boundarySizes = []int{1, 255, 256, 257, 1024, 4096, 8191, 8192, 32 << 10, 64 << 10}

// generateCompressible repeats a pattern or draws from an alphabet, so that the result compresses by any ratio.
func (g *generator) generateCompressible(size int) []byte {
	content := make([]byte, size)
	switch g.IntN(4) {
	case 0:
		return g.generateText(size)
	case 1:
		return bytes.Repeat(g.generateText(1+g.IntN(100)), size)[:size]
	}
	// The smaller alphabets are valid UTF-8, and need escaping in JSON.
	alphabetSize := selectElement(g, 1, 2, 35, 128, 256)
	for index := range content {
		content[index] = byte(g.IntN(alphabetSize))
	}
	return content
}

// generateSmallFiles returns a change that creates a file of each size.
func (g *generator) generateSmallFiles(agent string, sizes ...int) *proposal {
	proposed := g.run.recorder.newProposal(agent)
	for index, size := range sizes {
		path := fmt.Sprintf("small/%s/%d", strings.ReplaceAll(proposed.message, " ", "-"), index)
		proposed.addOperation(operation{Kind: "put"}, path, g.generateCompressible(size))
	}
	return proposed
}

// newSmallFileWriter replaces a few files with content of any compressibility, and reads each version through reader.
func (g *generator) newSmallFileWriter(agent string, reader recordedDriver, selectDriver func() recordedDriver) func() {
	var opened session
	return func() {
		g.sleepUpTo(2 * saveInterval)
		if opened.NextSequence == 0 {
			opened, _ = selectDriver().openAgent(agent) // NextSequence stays 0 after an error
			return
		}
		proposed := g.run.recorder.newProposal(agent)
		for index := range 1 + g.IntN(3) {
			path, size := fmt.Sprintf("small/%s/%d", agent, index), selectElement(g, selectElement(g, boundarySizes...), 256+g.IntN(8<<10))
			proposed.addOperation(operation{Kind: "put", BaseVersion: g.run.getVersionHint(path)}, path, g.generateCompressible(size))
		}
		received, err := opened.save(opened.NextSequence, proposed, "outcome")
		if opened.NextSequence, proposed.contents = opened.NextSequence+1, nil; err != nil {
			opened.NextSequence = 0
		} else if received.Position != 0 {
			for _, put := range proposed.operations {
				_, _ = reader.runQuery(query{Kind: "put", At: &received.Position, Path: []byte(put.getPath())}) // recorded
			}
		}
	}
}
