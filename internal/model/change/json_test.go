package change

import (
	"encoding/json"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func requireJSONRoundTrip[T any](t *testing.T, value T, expected string) {
	t.Helper()
	encoded, err := json.Marshal(value)
	require.NoError(t, err)
	require.JSONEq(t, strings.ReplaceAll(expected, "HASH", Hash{1}.String()), string(encoded))
	var decoded T
	require.NoError(t, json.Unmarshal(encoded, &decoded))
	require.Equal(t, value, decoded)
}

func TestJSONForms(t *testing.T) {
	entry := Entry{Path: "a\xff", Version: 3, Mode: ModeFile, SHA256: Hash{1}}
	requireJSONRoundTrip(t, Difference{Path: entry.Path, New: &entry},
		`{"path_base64":"Yf8=","old":null,"new":{"path_base64":"Yf8=","version":3,"mode":"file","size":0,"sha256":"HASH"}}`)
	requireJSONRoundTrip(t, Receipt{"a", 1, Outcome{Status: StatusDurable}}, `{"agent":"a","sequence":1,"status":"durable"}`)
	requireJSONRoundTrip(t, Published{
		Receipt: Receipt{"a", 2, Outcome{StatusConflict, 9, []Conflict{{"x", VersionMismatch, 8, "b"}}}},
		Header: Header{UnixMilliseconds: 1500, Message: "\xff", Operations: []Operation{
			{Kind: Put, Path: "x", SHA256: Hash{1}}, {Kind: Delete, Path: "y", BaseSequence: 1},
		}},
		HistoryHash: Hash{1}, TreeDigest: Hash{1},
	}, `{"agent":"a","sequence":2,"status":"conflict","position":9,
		"conflicts":[{"path":"x","reason":"version_mismatch","position":8,"agent":"b"}],
		"message":"","message_base64":"/w==","requires_previous":false,"time":"1970-01-01T00:00:01.5Z",
		"history_hash":"HASH","tree_digest":"HASH","files":[
			{"op":"put","path":"x","base_version":0,"size":0,"sha256":"HASH"},{"op":"delete","path":"y","base_sequence":1}]}`)
}

func TestHistoryLineEncodesAnyWriterClock(t *testing.T) {
	encoded, err := json.Marshal(Published{Header: Header{UnixMilliseconds: math.MaxUint64}})
	require.NoError(t, err)
	require.Contains(t, string(encoded), "9999-12-31")
}
