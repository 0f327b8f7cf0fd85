//go:build !linux

package governor

func requestHugePages() {}
