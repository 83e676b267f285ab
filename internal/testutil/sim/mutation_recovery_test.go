package sim

const sequencerDirectory = "server/sequencer/"

// recoveryMutations break the rules under which a recovery proceeds without a copy on a majority, or without a replica.
var recoveryMutations = []mutation{
	{"recovery: a silent replica has acknowledged nothing", sequencerDirectory + "segments/recovery.go",
		"!response.hasMatchingBoot || response.tail", "response.tail"},
	{"recovery: a partial attempt closes the segment", sequencerDirectory + "segments/recovery.go", "&& r.isPartial &&", "&& false &&"},
	{"recovery: resolvers keep the headers past an end", sequencerDirectory + "cuts/pacer.go", "Segments: retired,", "Segments: retired[:0],"},
}
