//go:build !linux

package bench

func pin(_, _ int) (unpin func()) { return func() {} }
