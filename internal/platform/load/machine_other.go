//go:build !linux

package load

func readMachineTimes() machineTimes { return machineTimes{} }
