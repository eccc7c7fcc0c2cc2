//go:build !broken

package broken

// Rule reports whether the named rule is to be broken.
func Rule(string) bool { return false }
