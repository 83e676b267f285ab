package protocol

import "slices"

// The calls that read slots.
var (
	ReadStateCall       = defineCall[ReadState, State](40, "ReadState", getPointProfile)
	ReadFilesCall       = defineCall[ReadFiles, Files](41, "ReadFiles", getFilesProfile)
	ReadTreeCall        = defineCall[ReadTree, TreePage](42, "ReadTree", getTreeProfile)
	ReadDifferencesCall = defineCall[ReadDifferences, DifferencePage](43, "ReadDifferences", getPageProfile)
	ReadPositionsCall   = defineCall[ReadPositions, PositionPage](44, "ReadPositions", getPageProfile)
	ReadReceiptsCall    = defineCall[ReadReceipts, Receipts](45, "ReadReceipts", getPointProfile)
	VerifyContentCall   = defineCall[VerifyContent, Empty](49, "VerifyContent", getPageProfile)
	ReadWinnersCall     = defineCall[ReadWinners, Winners](53, "ReadWinners", getWinnersProfile)
)

// MaxPointBytes is the size at which a page of PointClass ends.
const MaxPointBytes = 64 << 10

const maxPointFileCount = 16

func getFilesProfile(request *ReadFiles) Profile {
	profile := getPointProfile(request)
	if len(request.Files) > maxPointFileCount {
		profile = getPageProfile(request)
	}
	profile.LoadsContent = true
	isCached := func(file FileQuery) bool { return file.CachedVersion != 0 }
	profile.MayYieldToNewer = profile.Class == PointClass
	profile.IsRepeat = profile.Class == PointClass && (request.IsRepeat || slices.ContainsFunc(request.Files, isCached))
	return profile
}

// IsPoint reports whether m asks for the first page of a directory's entries, which is the only page of most directories.
func (m *ReadTree) IsPoint() bool { return m.OnlyChildren && m.After == "" && !m.WithContent }

func getTreeProfile(request *ReadTree) Profile {
	if request.IsPoint() {
		return getPointProfile(request)
	}
	profile := getPageProfile(request)
	profile.LoadsContent = true
	return profile
}

// getWinnersProfile puts the lookup of a few winners, for which an outcome waits, ahead of scans.
func getWinnersProfile(request *ReadWinners) Profile {
	if len(request.Queries) <= maxPointFileCount {
		return getPointProfile(request)
	}
	return getPageProfile(request)
}
