package importer

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/url"
	"strconv"
	"strings"
)

// Address says where a Redis or Valkey server is, and how to log in.
type Address struct {
	HostPort           string
	Username, Password string
	Database           int
	TLS                bool
}

const addressForms = "write the address as host, host:port or redis[s]://[[user:]password@]host[:port][/database]"

// schemes says which ones mean TLS.
var schemes = map[string]bool{"redis": false, "valkey": false, "rediss": true, "valkeys": true}

// ParseAddress reads a URL as valkey-cli does, or a bare host and port. People
// paste passwords without escaping them, so everything up to the last @ is the
// login. Errors quote nothing, since any part may be a password.
func ParseAddress(text string) (address Address, err error) {
	rest := strings.TrimSpace(text)
	if scheme, after, found := strings.Cut(rest, "://"); found {
		if address.TLS, found = schemes[strings.ToLower(scheme)]; !found {
			return Address{}, errors.New("unknown scheme; " + addressForms)
		}
		rest = after
	}
	if at := strings.LastIndexByte(rest, '@'); at >= 0 {
		user, password, found := strings.Cut(rest[:at], ":")
		if !found {
			user, password = "", user
		}
		address.Username, address.Password, rest = unescape(user), unescape(password), rest[at+1:]
	}
	parsed, err := url.Parse("//" + rest)
	if err != nil || parsed.Hostname() == "" || strings.Contains(parsed.Host, ",") {
		return Address{}, errors.New("no single host and port; " + addressForms)
	}
	port := cmp.Or(parsed.Port(), "6379")
	if number, err := strconv.ParseUint(port, 10, 16); err != nil || number == 0 {
		return Address{}, errors.New("the port is not from 1 to 65535; " + addressForms)
	}
	address.HostPort = net.JoinHostPort(parsed.Hostname(), port)
	address.Database, err = parseDatabase(parsed)
	return address, err
}

// unescape keeps text that is not validly escaped as it is.
func unescape(text string) string {
	if plain, err := url.PathUnescape(text); err == nil {
		return plain
	}
	return text
}

func parseDatabase(parsed *url.URL) (int, error) {
	options := parsed.Query()
	text := cmp.Or(options.Get("db"), strings.Trim(parsed.Path, "/"), "0")
	if options.Del("db"); len(options) > 0 {
		return 0, errors.New("the only option after ? is db; " + addressForms)
	}
	database, err := strconv.ParseUint(text, 10, 31)
	if err != nil {
		return 0, errors.New("the database is not a number; " + addressForms)
	}
	return int(database), nil
}

// String leaves out the login.
func (a Address) String() string {
	if a.Database == 0 {
		return a.HostPort
	}
	return fmt.Sprintf("%s, database %d", a.HostPort, a.Database)
}
