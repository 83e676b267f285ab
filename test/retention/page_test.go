package retention

import (
	"encoding/json"
	"fmt"
	"net/http"

	"github.com/stretchr/testify/require"
)

type pageFile struct {
	LacksBase bool `json:"lacks_base"`
	Saved     struct {
		Patch []byte `json:"patch_base64"`
		Note  string
		Error struct{ Code string }
	}
}

// getPageFile returns what the web page shows for path in the change at position.
func (f *fixture) getPageFile(position uint64, path string) pageFile {
	var detail struct{ Files []pageFile }
	body := f.sendRequest(http.StatusOK, "GET", fmt.Sprintf("/page/change?position=%d&path=%s", position, path), "")
	require.NoError(f.t, json.Unmarshal([]byte(body), &detail))
	require.Len(f.t, detail.Files, 1)
	return detail.Files[0]
}
