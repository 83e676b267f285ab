package sim

const sequencingDirectory = "server/sequencer/sequencing/"

// recoveryMutations break the rules under which a recovery proceeds without a copy on a majority, or without a replica.
var recoveryMutations = []mutation{
	{"recovery: a silent replica has acknowledged nothing", sequencingDirectory + "recovery.go",
		"!response.hasMatchingBoot || response.tail", "response.tail"},
	{"recovery: a partial attempt closes the segment", sequencingDirectory + "recovery.go", "&& r.isPartial &&", "&& false &&"},
	{"recovery: resolvers keep the headers past an end", sequencingDirectory + "pacing.go", "Segments: retired,", "Segments: retired[:0],"},
}
