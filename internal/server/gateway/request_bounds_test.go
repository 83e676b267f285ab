package gateway

import (
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
)

func measureAllocatedBytes(run func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	run()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

// A save reserves twice its body, so decoding may allocate about as much again as the body has.
func TestDecodingStaysWithinTheReservation(t *testing.T) {
	const bodyBytes = 16 << 20
	tildes, digits := strings.Repeat("~", bodyBytes), strings.Repeat("1", bodyBytes)
	var members strings.Builder
	for index := 0; members.Len() < bodyBytes; index++ {
		fmt.Fprintf(&members, `"%x":0,`, index)
	}
	const put = `"op":"put","base_version":0,`
	longPath := `{"op":"assert","base_version":0,"path":"` + tildes[:300<<10] + `"},`
	for name, body := range map[string]string{
		"member name":         wrapFile(`"` + tildes + `":1`),
		"truncated name":      `{"` + tildes + `"`,
		"nested member name":  wrapFile(`"content":{"` + tildes + `":x`),
		"number":              `{"epoch":` + digits + `}`,
		"string for a number": `{"epoch":"` + tildes + `"}`,
		"object for a number": `{"epoch":{` + members.String() + `"last":0}}`,
		"object for content":  wrapFile(`"content":{` + members.String() + `"last":0}`),
		"op":                  wrapFile(`"op":"\n` + tildes + `"`),
		"path":                wrapFile(put + `"content":"","path":"` + tildes + `"`),
		"paths":               `{"epoch":1,"files":[` + strings.Repeat(longPath, bodyBytes/len(longPath)) + `null]}`,
		"message":             `{"epoch":1,"message":"` + tildes + `"}`,
		"escaped base64":      wrapFile(put + `"path":"a","content_base64":"\/\/\/\/` + digits + `"`),
		"content":             wrapFile(put + `"path":"a","content":"` + tildes + `"`),
	} {
		data := []byte(body)
		var err error
		allocatedBytes := measureAllocatedBytes(func() { _, _, err = decodeChange(data, nil) })
		assert.Less(t, allocatedBytes, uint64(bodyBytes*5/4), name)
		if name == "content" || name == "escaped base64" {
			assert.NoError(t, err, name)
		} else if assert.Error(t, err, name) {
			assert.Less(t, len(err.Error()), 1000, name)
		}
	}
}

func TestEscapedBase64IsDecodedInPlace(t *testing.T) {
	content := make([]byte, 300)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	for length := range content {
		encoded := `\n` + strings.ReplaceAll(base64.StdEncoding.EncodeToString(content[:length]), "/", `\/`)
		_, request, err := decodeChange([]byte(wrapFile(`"op":"put","base_version":0,"path":"a","content_base64":"`+encoded+`"`)), nil)
		require.NoError(t, err)
		require.Equal(t, content[:length], request.Files[0].Content)
	}
}

func TestLongestMessageIsAcceptedWithEveryByteEscaped(t *testing.T) {
	body := `{"epoch":1,"message":"` + strings.Repeat(`\u0001`, change.MaxMessageBytes) + `"}` + strings.Repeat(" ", 1<<20)
	_, request, err := decodeChange([]byte(body), nil)
	require.NoError(t, err)
	require.Len(t, request.Message, change.MaxMessageBytes)
}
