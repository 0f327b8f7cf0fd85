//go:build !unix

package server

import "math"

func getDescriptorLimit() int { return math.MaxInt32 }
