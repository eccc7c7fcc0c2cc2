package script

import (
	lua "github.com/yuin/gopher-lua"

	"lanternfall.example/tallow/internal/proto/acl"
	"lanternfall.example/tallow/internal/proto/command"
)

// A guard holds a run to the permissions that its command carries.
type guard struct {
	encoded  []byte
	decoded  acl.Restrictions // nil until the first command
	onDenial func(*acl.Denial)
}

// restrictionBytesPerStep makes a check cost more with each pattern that it may have to try.
const restrictionBytesPerStep = 16

func (m *machine) denialOf(cmd *command.Command) *acl.Denial {
	g := &m.guard
	if len(g.encoded) == 0 {
		return nil
	}
	m.spend(len(g.encoded) / restrictionBytesPerStep * max(cmd.KeyCount(), 1))
	if g.decoded == nil {
		g.decoded = acl.ReadRestrictions(g.encoded)
	}
	return g.decoded.Check(cmd, func(visits int) {
		const stepsPerVisit = 16
		m.spend(visits)
		m.spendFrom(sinceFullPrices, visits*(stepsPerVisit-1))
	})
}

// authorize returns the error for m.command, if the script's user may not run it.
func (m *machine) authorize() (refusal string) {
	denial := m.denialOf(&m.command)
	if denial == nil {
		return ""
	}
	if m.logs && m.guard.onDenial != nil {
		m.guard.onDenial(denial)
	}
	return "ERR ACL failure in script: " + denial.Brief()
}

var dropReplySpec, blockStepSpec = acl.Named("dropreply").Spec, acl.Named("blockstep").Spec

func (m *machine) checkPermission() int {
	refusal := m.gatherWords()
	m.refuseUnless(refusal == "", refusal)
	_ = m.parseWords() // only permissions are in question
	m.refuseUnless(m.command.Spec != nil, "ERR Invalid command passed to server.acl_check_cmd()")
	m.refuseUnless(m.command.Spec.AcceptsCount(len(m.command.Args)), "ERR Wrong number of args for server.acl_check_cmd()")
	if m.command.Spec == dropReplySpec && m.program.level < sinceStrictDropReply { // like this one, it needed only a pattern that matches its key
		m.command.Spec = blockStepSpec
	}
	isAllowed := m.denialOf(&m.command) == nil && (len(m.guard.encoded) == 0 || !m.predatesPubSub())
	return m.give(lua.LBool(isAllowed))
}
