//go:build !linux

package cpulimit

import "errors"

// RestrictCores fails on this system.
func RestrictCores(_, _, _ int) error { return errors.New("setting the CPU affinity needs Linux") }
