package handler

import "lanternfall.example/tallow/internal/data/values"

func init() { bind(handlers{"memory": handlers{"usage": memoryUsage}.runSubcommand}) }

// A script may store the reply to MEMORY USAGE, so that follows from the key's content alone, and a change here needs a new feature level.
const (
	usageOfKey, usageOfElement = 48, 16
	// A list's sample ends with so many elements, or bytes.
	sampledElements, sampledBytes = 128, 64 << 10
)

func memoryUsage(c *run) {
	for i := 3; i < len(c.args) && c.require(c.isOption(i, "samples", 1), errSyntax); i += 2 {
		c.require(c.integer(i+1) >= 0, errSyntax)
	}
	if !c.ok() {
		return
	}
	if key := c.Tx.Key(c.args[2]); exists(key) {
		c.number(usageOfKey + int64(len(c.args[2])) + usageOfValue(key))
	} else {
		c.null()
	}
}

func usageOfValue(key *values.Key) int64 {
	length := int64(key.Len())
	switch key.Type() {
	case values.TypeString:
		return length
	case values.TypeList: // replicas may differ in its recorded size
		var elements, bytes int64
		for element := range key.List().Range(0, min(key.Len(), sampledElements)) {
			if elements, bytes = elements+1, bytes+int64(len(element)); bytes >= sampledBytes {
				break
			}
		}
		return bytes*length/elements + usageOfElement*length
	default:
		return key.Bytes() + usageOfElement*length
	}
}
