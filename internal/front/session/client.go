package session

import (
	"net"
	"net/netip"
	"slices"

	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/survey"
)

// maxLabelBytes bounds a connection's name and its library's name and version.
const maxLabelBytes = 1024

const (
	errLongName command.Error = "ERR a client's name may have 1024 bytes at most"
	errBadName  command.Error = "ERR Client names cannot contain spaces, newlines or special characters."
)

// labelSetBy returns the label that a command sets, if any, and its new text.
func (s *Session) labelSetBy(args [][]byte) (label *string, text []byte) {
	switch {
	case len(args) < 3 || !command.IsWord(args[0], "client"):
	case len(args) == 3 && command.IsWord(args[1], "setname"):
		return &s.name, args[2]
	case len(args) != 4 || !command.IsWord(args[1], "setinfo"):
	case command.IsWord(args[2], "lib-name"):
		return &s.library, args[3]
	case command.IsWord(args[2], "lib-ver"):
		return &s.libraryVersion, args[3]
	}
	return nil, nil
}

// HostAndUser returns what the connections of one client have in common.
func (s *Session) HostAndUser() string { return s.Host() + " " + s.userName }

// Likeness adds the labels that the client has given the connection. Connections that differ in it are not the same client's.
func (s *Session) Likeness() string { return s.HostAndUser() + " " + s.name + " " + s.library }

// Host returns the client's address without its port. Any goroutine may call it.
func (s *Session) Host() string {
	host, _, _ := net.SplitHostPort(s.remoteAddr)
	return host
}

// LocalPort returns the port at which the client has connected.
func (s *Session) LocalPort() uint16 {
	address, _ := netip.ParseAddrPort(s.localAddr)
	return address.Port()
}

// Sender names the client in the slow log.
func (s *Session) Sender() string {
	if s.sender == "" {
		s.sender = survey.Sender(s.remoteAddr, s.name, s.userName)
	}
	return s.sender
}

func (s *Session) client(dst []byte, args [][]byte) []byte {
	if label, text := s.labelSetBy(args); label != nil {
		return s.setLabel(dst, label, text)
	}
	switch subcommand := Subcommand(args); {
	case subcommand == "id" && len(args) == 2:
		return resp.AppendInt(dst, int64(s.id))
	case subcommand == "getname" && len(args) == 2:
		if s.name == "" {
			return resp.AppendNull(dst)
		}
		return resp.AppendBulk(dst, s.name)
	case subcommand == "info" && len(args) == 2:
		return resp.AppendVerbatim(dst, s.Listing().Append(nil))
	case subcommand == "kill" && len(args) == 2:
		return wrongArity(dst, "client|kill")
	case subcommand == "list", subcommand == "kill":
		return nil
	case subcommand == "reply" && len(args) == 3 && command.IsWord(args[2], "on"):
		return resp.AppendOK(dst)
	case subcommand == "tracking" && len(args) == 3 && command.IsWord(args[2], "off"):
		return resp.AppendOK(dst)
	case subcommand == "tracking":
		return resp.AppendError(dst, "ERR Tallow sends no invalidations, so turn off the client's cache (in rueidis, DisableCache)")
	}
	return AppendBadSubcommand(dst, args, "ID, GETNAME, SETNAME, SETINFO, INFO, LIST and KILL")
}

func (s *Session) setLabel(dst []byte, label *string, text []byte) []byte {
	if err := checkLabel(text); err != nil {
		return resp.AppendError(dst, err.Error())
	}
	s.relabel(label, string(text))
	return resp.AppendOK(dst)
}

// checkLabel refuses text that is too long, or that could forge a field in a line of CLIENT LIST.
func checkLabel(text []byte) error {
	switch {
	case len(text) > maxLabelBytes:
		return errLongName
	case slices.ContainsFunc(text, func(b byte) bool { return b < '!' || b > '~' }):
		return errBadName
	}
	return nil
}
