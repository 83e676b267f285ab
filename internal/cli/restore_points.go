package cli

import (
	"fmt"
	"log/slog"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/civet-labs/cutlog/internal/platform/bucket"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/archive"
)

// restorePoint is a row of `backup --list`.
type restorePoint struct {
	Position uint64    `json:"position"`
	Time     time.Time `json:"time"`
	// Kind is backup, hourly, or latest for a last checkpoint that is neither.
	Kind      string `json:"kind"`
	IsDamaged bool   `json:"damaged"`
	// CheckpointNumber is a value for --restore-checkpoint.
	CheckpointNumber uint64 `json:"checkpoint"`
}

func describeRestorePoints(list *protocol.RestorePointList) []restorePoint {
	described := []restorePoint{}
	for _, point := range list.Marker.ListRestorable() {
		kind := "latest"
		if point.IsBackup {
			kind = "backup"
		} else if point.IsHourly {
			kind = "hourly"
		}
		described = append(described, restorePoint{
			Position: point.Head.Position, Time: time.UnixMilli(int64(point.StartUnixMilliseconds)).UTC(), Kind: kind,
			IsDamaged: list.Damage.AffectsCheckpoint(point.Number), CheckpointNumber: point.Number,
		})
	}
	return described
}

func printRestorePoints(command *cobra.Command, list *protocol.RestorePointList, asJSON bool) error {
	points := describeRestorePoints(list)
	if asJSON {
		return printJSON(command, map[string][]restorePoint{"restore_points": points})
	}
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "POSITION\tTIME\tKIND")
	for _, point := range points {
		if point.IsDamaged {
			point.Kind += ", damaged"
		}
		fmt.Fprintf(table, "%d\t%s\t%s\n", point.Position, point.Time.Format(time.RFC3339), point.Kind)
	}
	_ = table.Flush() // a strings.Builder never fails
	return printText(command, "%s", text.String())
}

// printArchivedRestorePoints needs no cluster, and so knows of no damage.
func printArchivedRestorePoints(command *cobra.Command, address string, asJSON bool) error {
	opened, err := bucket.Open(address)
	if err != nil {
		return newUsageError("--archive: %v", err)
	}
	logger := slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
	marker, err := archive.Store{Bucket: opened}.ReadRestorePoints(command.Context(), logger)
	if err != nil {
		return fmt.Errorf("read the archive: %w", err)
	}
	return printRestorePoints(command, &protocol.RestorePointList{Marker: marker}, asJSON)
}
