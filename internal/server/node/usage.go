package node

import (
	"io/fs"
	"path/filepath"
	"syscall"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/civet-labs/cutlog/internal/platform/tcpstats"
)

// blockBytes is the unit of the block counts of getrusage and stat.
const blockBytes = 512

// registerUsageMetrics adds the resources that the standard process metrics lack.
func registerUsageMetrics(factory promauto.Factory, dataDirectory string) {
	addCounter := func(name, help string, getValue func() uint64) {
		factory.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, func() float64 { return float64(getValue()) })
	}
	addCounter("cutlog_tcp_connections_total", "TCP connections that this process has dialed or accepted.", tcpstats.GetConnectionCount)
	addCounter("cutlog_tcp_packets_total", "TCP segments that this process has sent and received. Linux only.", tcpstats.CountPackets)
	addCounter("cutlog_disk_written_bytes_total", "Bytes that this process has written to storage. Linux only.", getWrittenBytes)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "cutlog_disk_used_bytes", Help: "Space allocated to the files of the data directory."},
		func() float64 { return float64(measureDirectory(dataDirectory)) })
}

func getWrittenBytes() uint64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for invalid arguments
	return uint64(usage.Oublock) * blockBytes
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
