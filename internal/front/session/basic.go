package session

import (
	"strconv"
	"strings"
	"time"

	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

const (
	errSyntax = "ERR syntax error"
	// rueidis settles for one server only if this error has the word "cluster" in it.
	errNoCluster = "ERR This instance has cluster support disabled"
)

func wrongArity(dst []byte, name string) []byte {
	return resp.AppendError(dst, command.WrongArity(name).Error())
}

// Subcommand returns the second word of a request in lower case.
func Subcommand(args [][]byte) string { return strings.ToLower(string(args[1])) }

// AppendBadSubcommand appends the error for a subcommand that Tallow lacks, or
// that has the wrong number of arguments. It lists those that are supported.
func AppendBadSubcommand(dst []byte, args [][]byte, supported string) []byte {
	return resp.AppendError(dst, command.BadSubcommand(args, supported).Error())
}

func (*Session) ping(dst []byte, args [][]byte) []byte {
	switch len(args) {
	case 1:
		return resp.AppendStatus(dst, "PONG")
	case 2:
		return resp.AppendBulk(dst, args[1])
	}
	return wrongArity(dst, "ping")
}

func (*Session) echo(dst []byte, args [][]byte) []byte { return resp.AppendBulk(dst, args[1]) }

func (s *Session) selectDatabase(dst []byte, args [][]byte) []byte {
	s.refused.database = false // unless this one is refused too
	return command.AppendSelectReply(dst, args[1])
}

func (*Session) time(dst []byte, _ [][]byte) []byte { return command.AppendTimeReply(dst, time.Now()) }

func (*Session) onceKeyAlone(dst []byte, _ [][]byte) []byte {
	return resp.AppendError(dst, command.ErrOnceKeyAlone.Error())
}

// role names no replicas, since Tallow's backups are per partition and serve no client.
func (s *Session) role(dst []byte, _ [][]byte) []byte {
	if s.host.isStandby() { // it names no primary, since no one address is that
		dst = resp.AppendInt(resp.AppendBulks(resp.AppendArray(dst, 5), "slave", ""), 0)
		return resp.AppendInt(resp.AppendBulk(dst, "connected"), 0)
	}
	return resp.AppendArray(resp.AppendInt(resp.AppendBulk(resp.AppendArray(dst, 3), "master"), 0), 0)
}

func (h *Host) isStandby() bool { return h.config.IsStandby != nil && h.config.IsStandby() }

// roleName takes a standby's, since HELLO and INFO have different words for that.
func (h *Host) roleName(ofStandby string) string {
	if h.isStandby() {
		return ofStandby
	}
	return "master"
}

// wait answers WAIT and WAITAOF with what holds for every acknowledged write: it
// is synced on the primary and on one backup. It never claims a second backup.
func (*Session) wait(dst []byte, args [][]byte) []byte {
	for _, arg := range args[1:] {
		if _, err := strconv.ParseUint(string(arg), 10, 63); err != nil {
			return resp.AppendError(dst, command.ErrNotInteger.Error())
		}
	}
	if command.IsWord(args[0], "waitaof") {
		dst = resp.AppendInt(resp.AppendArray(dst, 2), 1)
	}
	return resp.AppendInt(dst, 1)
}

// acceptInCluster answers commands that only permit what Tallow never does:
// reading from a backup, or from a slot's next owner.
func (s *Session) acceptInCluster(dst []byte, _ [][]byte) []byte {
	if !s.host.config.Cluster {
		return resp.AppendError(dst, errNoCluster)
	}
	return resp.AppendOK(dst)
}
