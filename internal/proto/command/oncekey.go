package command

import (
	"strconv"

	"lanternfall.example/tallow/internal/proto/requestid"
)

// ONCEKEY gives a block its request ID, for libraries that route by a command's first argument and count the replies of EXEC.
// Parse turns "ONCEKEY key id" into "ONCE id ONCEKEY key", a command that only replies OK. So whatever handles
// ONCE handles it too, and a gateway forwards it in that second form.
var onceKeySpec = byName["oncekey"]

// ErrOnceKeyAlone is the reply to ONCEKEY outside a block.
const ErrOnceKeyAlone Error = "ERR ONCEKEY must be the first command of a MULTI block"

const (
	errOnceKeySyntax  Error = "ERR syntax error: use ONCEKEY key request-id [KEEP seconds]"
	errOnceKeyWrapped Error = "ERR ONCEKEY gives its block a request ID, so ONCE, IFVERSION and STRICT can't wrap it; " +
		"with an adapter, use its own way to give an ID"
)

// nameAndKey is the number of ONCEKEY's words that stay once its ID has been taken.
const nameAndKey = 2

// takeOnceKey moves the ID of an ONCEKEY from its arguments to RequestID.
func (c *Command) takeOnceKey() error {
	rest := c.Args[nameAndKey:]
	switch {
	case c.HasVersion || c.Strict || c.RequestID != nil && len(rest) > 0:
		return errOnceKeyWrapped
	case c.RequestID != nil:
		return nil
	case len(rest) != 1 && (len(rest) != 3 || !IsWord(rest[1], "keep")):
		return errOnceKeySyntax
	}
	id := rest[0]
	if len(rest) == 3 {
		seconds, err := strconv.ParseInt(string(rest[2]), 10, 64)
		if err != nil || seconds <= 0 {
			return Error("ERR " + requestid.ErrBadKeep.Error())
		}
		id = requestid.Kept(id, seconds)
	} else if _, err := requestid.Parse(id); err != nil {
		return Error("ERR " + err.Error() + "; with KEEP, any text will do")
	}
	c.Args = c.Args[:nameAndKey]
	return c.takeRequestID(id)
}
