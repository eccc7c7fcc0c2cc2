package handler

import "lanternfall.example/tallow/internal/base/glob"

func (c *run) matchGlob(pattern, text []byte) bool {
	if len(text) == 0 && !c.isOld() {
		return len(pattern) == 0 // in Valkey not even stars match it, but for the lone one that filters nothing
	}
	return glob.Match(pattern, text, c.Tx.Visit)
}
