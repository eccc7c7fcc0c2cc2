package acl

import (
	"crypto/subtle"
	"slices"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

// ErrGone answers a connection whose user has been deleted.
const ErrGone command.Error = "NOAUTH Authentication required."

// A Login is a connection's claim to be one user, and no later one of the same name.
type Login struct {
	name, hash string
	made       clustermap.Stamp
}

// LogIn reports whether a password logs in as u, which may be nil. The time taken reveals neither a password nor its length.
func (u *User) LogIn(password []byte) (login Login, admitted bool) {
	login.hash = hashOf(password)
	if !u.admits(login.hash) {
		return Login{}, false
	}
	login.name, login.made = u.Name, u.made
	return login, true
}

func (u *User) admits(hash string) bool {
	matches := func(own string) bool { return subtle.ConstantTimeCompare([]byte(hash), []byte(own)) == 1 }
	return u != nil && u.enabled && (u.noPassword || slices.ContainsFunc(u.hashes, matches))
}

// Find returns the user of a login, or nil if that has been deleted.
func (t Table) Find(login Login) *User {
	if user := t[login.name]; user != nil && user.made == login.made {
		return user
	}
	return nil
}

// LogInAgain tries a login's name and password on t.
func (t Table) LogInAgain(login Login) (_ Login, admitted bool) {
	user := t[login.name]
	if !user.admits(login.hash) {
		return Login{}, false
	}
	login.made = user.made
	return login, true
}

// AsKnownTo returns u without the passwords that a login has not given.
func (u *User) AsKnownTo(login Login) *User {
	known := *u
	known.hashes = slices.DeleteFunc(slices.Clone(u.hashes), func(hash string) bool { return hash != login.hash })
	known.rules = known.describe()
	return &known
}
