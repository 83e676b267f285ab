package load

import (
	"os"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// readMachineTimes returns zeros if /proc is not readable.
func readMachineTimes() (times machineTimes) {
	var affinity unix.CPUSet
	files, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(os.Getpid(), &affinity) != nil {
		return times
	}
	statistics, _ := files.Stat() // lists no processors after an error
	for index, cpu := range statistics.CPU {
		if affinity.IsSet(int(index)) {
			times.busySeconds += cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ
			times.stealSeconds += cpu.Steal
			times.idleSeconds += cpu.Idle + cpu.Iowait
		}
	}
	return times
}
