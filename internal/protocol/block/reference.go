package block

// Reference names one change of a decoded block.
type Reference struct {
	Source   *Block
	Position uint64
}
