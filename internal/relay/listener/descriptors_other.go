//go:build !unix

package listener

import "math"

// GetDescriptorLimit returns how many files and sockets the process can have open.
func GetDescriptorLimit() int { return math.MaxInt32 }
