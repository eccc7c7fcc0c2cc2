package conn

import (
	"context"

	"lanternfall.example/tallow/internal/front/library"
	"lanternfall.example/tallow/internal/proto/command"
)

// errLibraryChanged refuses a block whose FCALL was resolved when it was queued, and would now run old code.
const errLibraryChanged command.Error = "TRYAGAIN a library has changed since its function was queued in this block; nothing was run"

// A functionsRead is a connection's latest read of the libraries. It serves the commands that had arrived when it began.
type functionsRead struct {
	functions *library.Functions
	err       error
	// command is the number of the one that waited for it, and received is Conn.received at its start.
	command, received uint64
}

// A queuedFunction is an FCALL of the open block, with the libraries that it was resolved by.
type queuedFunction struct {
	name      string
	functions *library.Functions
}

// currentFunctions returns a read that may serve the command being dispatched, or else nil, and pauses the connection for one.
func (c *Conn) currentFunctions() *functionsRead {
	number := c.pipe.Count() + 1
	if read := c.functionsRead; read != nil && (read.command == number || read.received == c.received) {
		return read
	}
	scripts, read := c.worker.server.config.Scripts, &functionsRead{command: number, received: c.received}
	part := c.NewPart(func(part *Call) {
		c.functionsRead = read
		part.Release()
	})
	part.GoUntilTimeout(func(ctx context.Context) ([]byte, error) {
		read.functions, read.err = scripts.Functions(ctx)
		return nil, nil
	})
	return nil
}

// resolveFunction turns FCALL into the command that runs its script, unless the connection must pause first.
func (c *Conn) resolveFunction(parsed *command.Command, use *library.Use) (ready bool, err error) {
	read := c.currentFunctions()
	if read == nil {
		return false, nil
	} else if read.err != nil {
		return true, read.err
	}
	if c.session.Transaction.Open() {
		c.queuedFunctions = append(c.queuedFunctions, queuedFunction{string(parsed.Args[1]), read.functions})
	}
	use.Function = c.worker.server.config.Scripts.Resolve(parsed, read.functions)
	return true, nil
}

// checkQueuedFunctions comes before the EXEC of a block that calls functions.
func (c *Conn) checkQueuedFunctions() (ready bool, err error) {
	read := c.currentFunctions()
	if read == nil {
		return false, nil
	} else if read.err != nil {
		return true, read.err
	}
	for _, queued := range c.queuedFunctions {
		if !queued.functions.Agrees(read.functions, queued.name) {
			return true, errLibraryChanged
		}
	}
	return true, nil
}
