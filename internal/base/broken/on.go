//go:build broken

package broken

import (
	"os"
	"slices"
	"strings"
)

// Enabled says whether hooks work in this build.
const Enabled = true

var rules = strings.Split(os.Getenv(Variable), "\n")

// Rule reports whether the named rule is to be broken.
func Rule(name string) bool { return slices.Contains(rules, name) }
