//go:build !unix

package governor

import "time"

func readCPUTime() (cpuTime time.Duration, isSupported bool) { return 0, false }
