//go:build !linux

package governor

func setTimerSlack(bool) {}
