package localfs

import (
	"errors"
	"os/exec"
	"strconv"
	"strings"
)

func hasWriter(int) (bool, error) { return false, errors.ErrUnsupported }

// ListOpenInodes returns the inodes in state directories that the user's processes have open, in any mode.
func ListOpenInodes() (map[uint64]bool, error) {
	output, err := exec.Command("/usr/sbin/lsof", "-b", "-w", "-n", "-P", "-F", "in").Output()
	inodes, inode := map[uint64]bool{}, uint64(0)
	for line := range strings.Lines(string(output)) {
		if line[0] == 'i' {
			inode, _ = strconv.ParseUint(strings.TrimSpace(line[1:]), 10, 64)
		} else if line[0] == 'n' && strings.Contains(line, "/"+StateDirectory+"/") {
			inodes[inode] = true
		}
	}
	return inodes, err
}
