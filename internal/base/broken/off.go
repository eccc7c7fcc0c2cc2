//go:build !broken

package broken

// Enabled says whether hooks work in this build.
const Enabled = false

// Rule reports whether the named rule is to be broken.
func Rule(string) bool { return false }
