package node

import (
	"io/fs"
	"path/filepath"
	"syscall"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// blockBytes is the unit of the block count of stat.
const blockBytes = 512

func registerDiskUsageMetric(factory promauto.Factory, dataDirectory string) {
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "cutlog_disk_used_bytes", Help: "Space allocated to the files of the data directory."},
		func() float64 { return float64(measureDirectory(dataDirectory)) })
}

// measureDirectory skips the files that are deleted while it runs.
func measureDirectory(directory string) (byteCount int64) {
	_ = filepath.Walk(directory+"/", func(_ string, information fs.FileInfo, err error) error {
		if err == nil {
			byteCount += information.Sys().(*syscall.Stat_t).Blocks * blockBytes
		}
		return nil
	})
	return byteCount
}
