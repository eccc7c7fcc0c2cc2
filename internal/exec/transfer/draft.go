package transfer

import "regexp"

var draftNames = regexp.MustCompile(`^tallow-(import|restore):\{[^}]+\}[A-Z2-7]{26,}(:\d+)?$`)

// IsDraft reports whether a key is an unfinished copy, of an import or of `tallow restore --match`.
func IsDraft(name string) bool { return draftNames.MatchString(name) }
