package session

import (
	"strconv"

	"lanternfall.example/tallow/internal/proto/acl"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

const (
	// Clients choose commands by the version that a server claims. HELLO names
	// the Valkey release whose replies Tallow gives, and INFO the Redis release
	// that Valkey itself claims there.
	valkeyVersion = "9.0.0"
	redisVersion  = "7.2.4"
)

const errWrongPassword command.Error = "WRONGPASS invalid username-password pair or user is disabled."

func (s *Session) auth(dst []byte, args [][]byte) []byte {
	user := acl.Default
	switch {
	case len(args) > 3:
		return resp.AppendError(dst, errSyntax)
	case len(args) == 3:
		user = string(args[1])
	case s.host.config.Users.Current().Table[acl.Default].IsOpen():
		return resp.AppendError(dst, "ERR AUTH <password> called without any password configured for the default user. "+
			"Are you sure your configuration is correct?")
	}
	if err := s.logIn(user, args[len(args)-1]); err != nil {
		return resp.AppendError(dst, err.Error())
	}
	return resp.AppendOK(dst)
}

// hello changes nothing unless all of the command is accepted.
func (s *Session) hello(dst []byte, args [][]byte) []byte {
	protocol, name := s.protocol, s.name
	var login [][]byte
	if len(args) > 1 {
		version, err := strconv.Atoi(string(args[1]))
		if err != nil {
			return resp.AppendError(dst, "ERR Protocol version is not an integer or out of range")
		}
		if version != int(resp.RESP2) && version != int(resp.RESP3) {
			return resp.AppendError(dst, "NOPROTO unsupported protocol version")
		}
		protocol = resp.Protocol(version)
	}
	for options := args[min(2, len(args)):]; len(options) > 0; {
		switch {
		case command.IsWord(options[0], "auth") && len(options) >= 3:
			login, options = options[1:3], options[3:]
		case command.IsWord(options[0], "setname") && len(options) >= 2:
			if err := checkLabel(options[1]); err != nil {
				return resp.AppendError(dst, err.Error())
			}
			name, options = string(options[1]), options[2:]
		default:
			return resp.AppendError(dst, "ERR Syntax error in HELLO option "+command.Quote(options[0]))
		}
	}
	if login != nil {
		if err := s.logIn(string(login[0]), login[1]); err != nil {
			return resp.AppendError(dst, err.Error())
		}
	}
	if !s.Authenticated() {
		return resp.AppendError(dst, "NOAUTH HELLO must be called with the client already authenticated, "+
			"or as HELLO <proto> AUTH <user> <pass>")
	}
	s.protocol = protocol
	s.relabel(&s.name, name)
	return s.appendGreeting(dst)
}

func (s *Session) appendGreeting(dst []byte) []byte {
	dst = resp.AppendMap(dst, 7)
	dst = resp.AppendBulks(dst, "server", "tallow", "version", valkeyVersion)
	dst = resp.AppendInt(resp.AppendBulk(dst, "proto"), int64(s.protocol))
	dst = resp.AppendInt(resp.AppendBulk(dst, "id"), int64(s.id))
	dst = resp.AppendBulks(dst, "mode", s.host.mode(), "role", s.host.roleName("replica"))
	return resp.AppendArray(resp.AppendBulk(dst, "modules"), 0)
}

func (h *Host) mode() string {
	if h.config.Cluster {
		return "cluster"
	}
	return "standalone"
}
