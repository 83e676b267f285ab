package protocol

import (
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/codec"
)

// UpdateUndecodableFilesCall goes from an indexer to each sequencer, which keeps a copy of the list for a rebuild or a move of the slots.
var UpdateUndecodableFilesCall = defineCall[UpdateUndecodableFiles, UndecodableFiles](57, "UpdateUndecodableFiles", getPageProfile)

// UndecodableFile is a version that an indexer failed to decode from the logs.
type UndecodableFile struct {
	Version VerifyContent
	Problem string
}

// Code implements codec.Value.
func (m *UndecodableFile) Code(c *codec.Coder) {
	m.Version.Code(c)
	c.String(&m.Problem)
}

// UpdateUndecodableFiles changes a sequencer's list. The response has its files in Slots.
type UpdateUndecodableFiles struct {
	// HistoryID is the sender's. A sequencer keeps its connections when it joins a restored history.
	HistoryID string
	Slots     cluster.SlotSet
	Added     []UndecodableFile
	Replaced  []VerifyContent
}

// Code implements codec.Value.
func (m *UpdateUndecodableFiles) Code(c *codec.Coder) {
	c.String(&m.HistoryID)
	m.Slots.Code(c)
	codec.Values(c, &m.Added)
	codec.Values(c, &m.Replaced)
}

// UndecodableFiles responds to UpdateUndecodableFiles.
type UndecodableFiles struct {
	Files []UndecodableFile
}

// Code implements codec.Value.
func (m *UndecodableFiles) Code(c *codec.Coder) { codec.Values(c, &m.Files) }
