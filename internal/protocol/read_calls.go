package protocol

// The calls that read slots.
var (
	ReadStateCall       = defineCall[ReadState, State](40, "ReadState", getPointProfile)
	ReadFilesCall       = defineCall[ReadFiles, Files](41, "ReadFiles", getFilesProfile)
	ReadTreeCall        = defineCall[ReadTree, TreePage](42, "ReadTree", getTreeProfile)
	ReadDifferencesCall = defineCall[ReadDifferences, DifferencePage](43, "ReadDifferences", getPageProfile)
	ReadPositionsCall   = defineCall[ReadPositions, PositionPage](44, "ReadPositions", getPositionsProfile)
	ReadReceiptsCall    = defineCall[ReadReceipts, Receipts](45, "ReadReceipts", getPointProfile)
	VerifyContentCall   = defineCall[VerifyContent, Empty](49, "VerifyContent", getPageProfile)
)

func getFilesProfile(request *ReadFiles) Profile {
	const maxPointFileCount = 16
	profile := getPointProfile(request)
	if len(request.Files) > maxPointFileCount {
		profile = getPageProfile(request)
	}
	profile.LoadsContent = true
	return profile
}

func getTreeProfile(request *ReadTree) Profile {
	profile := getPageProfile(request)
	profile.LoadsContent = true
	return profile
}

// getPositionsProfile puts the lookup of a conflict's winner, for which an outcome waits, ahead of scans.
func getPositionsProfile(request *ReadPositions) Profile {
	if request.OnlyDeletions {
		return getPointProfile(request)
	}
	return getPageProfile(request)
}
