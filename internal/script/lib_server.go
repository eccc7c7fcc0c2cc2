package script

import (
	"context"
	"crypto/sha1"
	"encoding/hex"
	"errors"
	"log/slog"
	"strings"

	lua "github.com/yuin/gopher-lua"
	"golang.org/x/time/rate"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// commandCost is the steps of a command, beside the limits that the host puts on its work.
const commandCost = 50

// seekCost is added for one that has command.Seeks.
const seekCost = 500

const errNoCommand = "ERR Please specify at least one argument for this call"

// serverLibrary is what scripts know as both redis and server.
func (m *machine) serverLibrary() *table {
	return m.library(builtins{
		"call":         func(m *machine) int { return m.callCommand(true) },
		"pcall":        func(m *machine) int { return m.callCommand(false) },
		"error_reply":  (*machine).errorReply,
		"status_reply": (*machine).statusReply,
		"sha1hex":      (*machine).sha1Hex, "log": (*machine).log, "setresp": (*machine).setProtocol,
		"set_repl": (*machine).setReplication, "acl_check_cmd": (*machine).checkPermission,
		"replicate_commands": func(m *machine) int { return m.give(lua.LTrue) },
		"breakpoint":         func(m *machine) int { return m.give(lua.LFalse) },
		"debug":              func(*machine) int { return 0 },
	}, map[string]value{
		"LOG_DEBUG": number(0), "LOG_VERBOSE": number(1), "LOG_NOTICE": number(2), "LOG_WARNING": number(3),
		"REPL_NONE": number(0), "REPL_AOF": number(1), "REPL_SLAVE": number(2), "REPL_REPLICA": number(2), "REPL_ALL": number(3),
		"SERVER_NAME": text("tallow"), "REDIS_VERSION": text("7.2.4"), "REDIS_VERSION_NUM": number(0x070204),
		"VALKEY_VERSION": text("9.0.0"), "VALKEY_VERSION_NUM": number(0x090000),
	})
}

func (m *machine) errorTable(message string) value { return m.record(text("err"), m.join(message)) }

func (m *machine) refuseUnless(condition bool, message string) {
	if !condition {
		m.raise(m.errorTable(message))
	}
}

func (m *machine) callCommand(raises bool) int {
	m.refuseUnless(!m.registration.isOpen, "ERR a library can call commands only within its functions")
	m.spend(commandCost)
	var reply []byte
	if refusal := m.parseCommand(); refusal != "" {
		reply = resp.AppendError(nil, refusal)
	} else if m.asksForSlot() {
		m.spend(len(m.words[2]) / 8)
		reply = resp.AppendInt(nil, int64(clustermap.SlotOf(m.words[2])))
	} else {
		if m.command.Spec.Is(command.Seeks) {
			m.spendFrom(sinceFullPrices, seekCost)
		}
		m.command.IsUnheeded = m.command.Spec.Is(command.Publishes) && dropsResults(m.L)
		m.inHost, m.detached = true, false
		reply = m.host.Call(&m.command)
		m.inHost = false
	}
	result, _ := m.fromReply(reply)
	if raises && resp.IsError(reply) {
		m.raise(result)
	}
	return m.give(result)
}

// parseCommand makes the arguments m.command, or else returns the error for them.
func (m *machine) parseCommand() (refusal string) {
	if refusal = m.gatherWords(); refusal != "" {
		return refusal
	}
	err := m.parseWords()
	switch spec := m.command.Spec; {
	case spec == nil:
		return "ERR Unknown command called from script"
	case !spec.AcceptsCount(len(m.command.Args)):
		return "ERR Wrong number of args calling command from script"
	case !spec.RunsInScripts() && !m.asksForSlot() || m.predatesPubSub() || len(m.command.Args) != len(m.words):
		return "ERR This Valkey command is not allowed from script"
	case spec.Is(m.forbidden):
		return "ERR Write commands are not allowed from read-only scripts."
	case err != nil && !errors.Is(err, command.ErrCrossSlot): // slots are the host's concern
		return err.Error()
	}
	return m.authorize()
}

// parseWords makes m.words m.command. That has no Spec if the release of the program's level did not know it.
func (m *machine) parseWords() (err error) {
	if m.command, err = command.Parse(m.words); m.command.Spec != nil && m.command.Spec.Level > m.program.level {
		m.command = command.Command{}
	}
	return err
}

// asksForSlot reports whether the command is CLUSTER KEYSLOT, which needs no host.
func (m *machine) asksForSlot() bool {
	return m.command.Spec.Is(command.TellsSlots) && m.program.level >= sinceKeyslot && len(m.words) == 3 && command.IsWord(m.words[1], "keyslot")
}

func (m *machine) gatherWords() (refusal string) {
	clear(m.words)
	m.words, m.wordBytes = m.words[:0], m.wordBytes[:0]
	for i := range m.L.GetTop() {
		m.spend(2)
		switch argument := m.arg(i + 1).(type) {
		case text:
			m.spendOn(len(argument))
			m.words = append(m.words, bytesOf(string(argument)))
		case number:
			start := len(m.wordBytes)
			m.out = resp.FormatDouble(m.out[:0], float64(argument)+0) // the sum drops the sign of a zero
			m.wordBytes = append(m.wordBytes, m.out...)
			m.words = append(m.words, m.wordBytes[start:len(m.wordBytes):len(m.wordBytes)])
		default:
			return "ERR Command arguments must be strings or integers"
		}
	}
	if len(m.words) == 0 {
		return errNoCommand
	}
	// A transaction may point into a command's arguments until it ends.
	m.wordBytes = m.wordBytes[len(m.wordBytes):]
	return ""
}

func (m *machine) soleText() (string, bool) {
	s, ok := m.arg(1).(text)
	return string(s), ok && m.L.GetTop() == 1
}

const errBadArguments = "ERR wrong number or type of arguments"

func (m *machine) errorReply() int {
	message, ok := m.soleText()
	if !ok {
		message = errBadArguments
	}
	m.spend(len(message) / 8)
	code, rest, hasCode := strings.Cut(strings.TrimPrefix(message, "-"), " ")
	if !hasCode {
		code, rest = "ERR", code
	}
	return m.give(m.record(text("err"), m.join(code, " ", strings.Trim(rest, "\r\n"))))
}

func (m *machine) statusReply() int {
	if _, ok := m.soleText(); !ok {
		return m.give(m.errorTable(errBadArguments))
	}
	return m.give(m.record(text("ok"), m.arg(1)))
}

func (m *machine) sha1Hex() int {
	m.refuseUnless(m.L.GetTop() == 1, "ERR wrong number of arguments")
	rest, _ := m.toText(m.arg(1))
	digest := sha1.New()
	for m.spend(formatCost); rest != ""; {
		piece := rest[:min(len(rest), pieceBytes)]
		m.spend(len(piece) / 8)
		digest.Write(bytesOf(piece))
		rest = rest[len(piece):]
	}
	return m.give(m.join(hex.EncodeToString(digest.Sum(nil))))
}

// logRate keeps scripts from flooding the log, whose writes can't pause.
var logRate = rate.NewLimiter(100, 100)

func (m *machine) log() int {
	const longestLine = 1024
	levels := [...]slog.Level{slog.LevelDebug, slog.LevelDebug, slog.LevelInfo, slog.LevelWarn}
	m.refuseUnless(m.L.GetTop() >= 2, "ERR server.log() requires two arguments or more.")
	level, ok := m.toNumber(m.arg(1))
	m.refuseUnless(ok, "ERR First argument must be a number (log level).")
	m.refuseUnless(level >= 0 && level < float64(len(levels)), "ERR Invalid log level.")
	m.spend(commandCost)
	var line []byte
	for i := 2; i <= m.L.GetTop() && len(line) < longestLine; i++ {
		word, _ := m.toText(m.arg(i))
		line = append(append(line, ' '), word[:min(len(word), longestLine)]...)
	}
	if ctx := context.Background(); m.logs && slog.Default().Enabled(ctx, levels[int(level)]) && logRate.Allow() {
		slog.Log(ctx, levels[int(level)], "a script logged a message", "text", string(line[1:]))
	}
	return 0
}

func (m *machine) setProtocol() int {
	m.refuseUnless(m.L.GetTop() == 1, "ERR server.setresp() requires one argument.")
	version, _ := m.toNumber(m.arg(1))
	m.refuseUnless(version == 2 || version == 3, "ERR RESP version must be 2 or 3.")
	m.protocol = resp.Protocol(version)
	return 0
}

// setReplication only checks its argument, since every replica runs the whole script.
func (m *machine) setReplication() int {
	m.refuseUnless(m.L.GetTop() == 1, "ERR server.set_repl() requires one argument.")
	flags, _ := m.toNumber(m.arg(1))
	m.refuseUnless(flags >= 0 && flags <= 3, "ERR Invalid replication flags. Use REPL_AOF, REPL_REPLICA, REPL_ALL or REPL_NONE.")
	return 0
}
