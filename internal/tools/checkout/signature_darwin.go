package checkout

import "syscall"

func getChangeTime(status *syscall.Stat_t) *syscall.Timespec { return &status.Ctimespec }
