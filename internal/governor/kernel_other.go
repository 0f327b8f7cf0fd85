//go:build !linux

package governor

import "runtime"

func setTimerSlack(bool) {}

func countAllowedCores() int { return runtime.NumCPU() }

func readMachineTimes() machineTimes { return machineTimes{} }
