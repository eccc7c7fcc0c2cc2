//go:build !linux

package background

func yieldCore() {}
