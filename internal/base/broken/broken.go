// Package broken marks the places where a test may break one of the system's rules on purpose.
//
// A simulator that reports no fault proves little, unless it is known to notice one. So the code that upholds
// a rule has a named hook that switches the rule off, and testing/mutate requires a check to fail while it is off:
//
//	if broken.Rule("R4 reads are not confirmed") {
//		echoed = math.MaxUint64
//	}
//
// Hooks work only under the build tag "broken". Without it Rule is constantly false, and the compiler removes them.
// A call still counts against the budget for inlining, so in a small, hot function write "broken.Enabled &&" before it.
// When you move or rewrite code, take its hooks along. When you read it, take them for false.
package broken

// If returns right, or wrong while the named rule is broken. Both are evaluated in every build, so wrong must be cheap.
func If[T any](name string, wrong, right T) T {
	if Rule(name) {
		return wrong
	}
	return right
}

// Variable is the environment variable that lists the rules to break, one on each line.
const Variable = "TALLOW_BROKEN_RULES"
