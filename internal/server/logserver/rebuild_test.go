package logserver_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// The server loads the segment from intact blocks of its index, and finds the index damaged only later.
// The new index then lacks the segment's first and last records, which leave no gap.
func TestRecordsThatAnIndexRebuildLosesAreRepaired(t *testing.T) {
	for _, isClosed := range []bool{true, false} {
		t.Run(fmt.Sprint("closed=", isClosed), func(t *testing.T) {
			f := startFixture(t)
			f.saveFiles(100)
			filler := client.Change{Files: []client.Operation{client.Assert("absent", client.BaseVersion(0))}}
			for range 40 {
				for range 500 {
					_, err := f.agent.Submit(filler)
					require.NoError(t, err)
				}
				f.saveFiles(100)
			}
			servers := f.ListNodes(cluster.LogServer)
			node := servers[0]
			f.waitUntilHeld(node)
			if isClosed {
				require.NoError(t, f.client.Close())
			} else {
				servers[1].Pause()
				servers[2].Pause()
			}
			node.Stop()
			f.damageFile(node, 0)
			f.damageFile(node, len(f.contents)-1)
			tables, err := filepath.Glob(filepath.Join(node.DataDirectory, "index", "*.sst"))
			require.NoError(t, err)
			require.Len(t, tables, 1)
			table, err := os.ReadFile(tables[0])
			require.NoError(t, err)
			table[len(table)/2] ^= 1
			require.NoError(t, os.WriteFile(tables[0], table, 0o600))

			node.Start()
			f.waitForBackfill(node)
			_, err = f.readContent(node, f.locators[1:len(f.locators)-1]...)
			require.NoError(t, err)
			f.waitForLogLine(node, "a log file is damaged")
			servers[1].Resume()
			servers[2].Resume()
			f.waitUntilHeld(node)
			f.WaitUntilHealthy()
		})
	}
}

func (f *fixture) waitForBackfill(node *testcluster.Node) {
	testcluster.WaitUntil(f.t, func() error {
		response, err := f.dialer.Do(f.t.Context(), node.GetID(), transport.Request{Method: http.MethodGet, Path: "/readyz"})
		if err != nil {
			return err
		}
		defer response.Body.Close()
		var health cluster.Health
		if err = json.NewDecoder(response.Body).Decode(&health); err == nil && health.Backfilling {
			err = fmt.Errorf("%s is backfilling: %s", node.Name, health.Detail)
		}
		return err
	})
}

func (f *fixture) waitForLogLine(node *testcluster.Node, expected string) {
	testcluster.WaitUntil(f.t, func() error {
		log, err := os.ReadFile(node.LogFile)
		if err == nil && !strings.Contains(string(log), expected) {
			err = fmt.Errorf("the log of %s lacks %q", node.Name, expected)
		}
		return err
	})
}
