package logstore

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzVisitBucketRow(f *testing.F) {
	key := bigEndian.AppendUint32(appendBucketKey(nil, 7, bucketSize), ^uint32(3))
	f.Add([]byte{1, 0, 0, 0, 16, 100, 2, 0, 0, 0, 116, 0x80, 1})
	f.Add([]byte{1, 0, 0, 0, 16})
	f.Fuzz(func(t *testing.T, row []byte) {
		const minRecordBytes = 6
		recordCount := 0
		err := visitBucketRow(key, row, func(fileNumber uint32, entry segmentLocation) bool {
			require.EqualValues(t, 3, fileNumber)
			require.EqualValues(t, 7, entry.segment)
			recordCount++
			return true
		})
		require.LessOrEqual(t, recordCount*minRecordBytes, len(row))
		if err != nil {
			require.ErrorIs(t, err, errMalformedRow)
		}
	})
}
