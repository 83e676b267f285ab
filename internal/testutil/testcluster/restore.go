package testcluster

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

var finishRestorePattern = regexp.MustCompile(`cutlog (cluster finish-restore --last-position (\d+))`)

// RestoreCopies runs `cutlog cluster restore-copies` on a stopped cluster, and returns the new history ID.
func (c *Cluster) RestoreCopies(arguments ...string) string {
	c.t.Helper()
	historyID := strings.TrimSpace(c.Run(append([]string{"cluster", "restore-copies", "--data-dir", c.Directory}, arguments...)...))
	if c.dialer != nil && c.CAFile == "" { // for the nodes that a test starts without Resume
		c.dialer = transport.NewDialer(cluster.NewViewHolder(c.dialer.Views.Get().MakePendingView(historyID)), 0, nil)
		c.t.Cleanup(c.dialer.Close)
	}
	return historyID
}

// ConfirmMove runs `cutlog cluster confirm-move` on a stopped cluster.
func (c *Cluster) ConfirmMove() {
	c.t.Helper()
	c.Run("cluster", "confirm-move", "--data-dir", c.Directory)
}

// FinishRestore is the function FinishRestore for the running nodes of c.
func (c *Cluster) FinishRestore(absentNames ...string) (lastPosition uint64, isNamed bool) {
	c.t.Helper()
	return FinishRestore(c.t, func(arguments ...string) Result { return c.Invoke(Invocation{Arguments: arguments}) }, absentNames...)
}

// FinishRestore returns once a restore has committed. If the status prints a command for that, and
// lacks the reports of exactly absentNames, it runs the command, and returns the position in it.
func FinishRestore(t testing.TB, invoke func(arguments ...string) Result, absentNames ...string) (lastPosition uint64, isNamed bool) {
	t.Helper()
	WaitUntil(t, func() (err error) {
		status := invoke("status")
		match := finishRestorePattern.FindStringSubmatch(status.Stdout)
		hasExpectedReports := !strings.Contains(status.Stdout, "no report from ")
		if len(absentNames) > 0 { // the semicolon excludes a longer list, which has nodes that are still starting
			hasExpectedReports = strings.Contains(status.Stdout, "no report from "+strings.Join(absentNames, ", ")+";")
		}
		if match != nil && hasExpectedReports && invoke(strings.Fields(match[1])...).ExitCode == 0 {
			lastPosition, err = strconv.ParseUint(match[2], 10, 64)
			require.NoError(t, err)
			isNamed = true
		}
		if match != nil || invoke("tag", "--timeout", "1s").ExitCode != 0 { // only a serving leader lists the tags
			return fmt.Errorf("the restore is pending: %s%s", status.Stdout, status.Stderr)
		}
		return nil
	})
	return lastPosition, isNamed
}
