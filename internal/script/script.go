package script

import (
	"sync"

	"lanternfall.example/tallow/internal/proto/acl"
	"lanternfall.example/tallow/internal/proto/command"
)

// A Host is where a script runs. Each method may pause the script, or end it with a panic, which pcall does not catch.
type Host interface {
	// Call runs a command that Parse has accepted. The protocol-neutral reply is valid until the next Call.
	Call(cmd *command.Command) (reply []byte)
	// Step is told of the script's work, in units of up to a microsecond.
	Step(count int)
	// Charge is told whenever the most memory that the script has held grows, and before that is allocated.
	Charge(bytes int64)
	// Compute runs work that takes about so many steps, and cannot pause.
	Compute(steps int, work func())
	// Detach says that the script may not call again for long. Until it does, or delivers its reply, it uses only what is its own.
	Detach()
}

// A Request is one use of a Program.
type Request struct {
	Keys, Args [][]byte
	// Seed settles math.random. OnDraw, unless nil, is told of each number that depends on it.
	Seed     uint64
	OnDraw   func()
	ReadOnly bool
	// ReadsMayPublish lets a read-only script publish, as those of entries below level 5 could.
	ReadsMayPublish bool
	// Logs lets redis.log write to the process's log.
	Logs bool
	// Restrictions are those of the command. OnDenial, unless nil, is told of what they refuse, if Logs is set.
	Restrictions []byte
	OnDenial     func(*acl.Denial)

	// onRegister, unless nil, is told of each function that a library registers.
	onRegister func(Function) (refusal command.Error)
}

// forbidden counts a message as a write, since a read may be run twice, or dropped with its block.
func (p *Program) forbidden(request *Request) command.Flags {
	switch {
	case !request.ReadOnly && !p.readOnly:
		return 0
	case request.ReadsMayPublish:
		return command.Write
	}
	return command.Write | command.Publishes
}

var idleMachines = sync.Pool{New: func() any { return newMachine(false) }}

// Run runs the program and passes its protocol-neutral reply, which may be the script's own error, to deliver.
// If a limit stops the script, Run returns a refusal instead, and the caller must undo the script's commands.
func (p *Program) Run(host Host, request *Request, deliver func(reply []byte)) (refusal command.Error) {
	pool := &idleMachines
	if p.isLibrary {
		pool = &idleLibraryMachines
	}
	m := pool.Get().(*machine)
	m.begin(host, p, request)
	defer func() {
		if !m.inHost {
			refusal = refusalFor(recover())
		}
		m.end()
		pool.Put(m)
	}()
	reply := m.run()
	m.inHost = true
	deliver(reply)
	return ""
}
