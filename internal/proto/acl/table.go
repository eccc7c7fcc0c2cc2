package acl

import (
	"fmt"
	"maps"
	"slices"

	"lanternfall.example/tallow/internal/base/wire"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

// Every node saves all users with its map.
const maxUsers, maxTableBytes = 1024, 512 << 10

var errTableFull = command.Error(fmt.Sprintf("ERR a cluster may have %d users, with %d bytes of rules in all", maxUsers, maxTableBytes))

// A Table has users by name. One that has been handed out is never changed.
type Table map[string]*User

// Names returns those of the users, in order.
func (t Table) Names() []string { return slices.Sorted(maps.Keys(t)) }

// Encode returns each user's name, number of rules and rules. Passwords are there only as hashes.
func (t Table) Encode() (encoded []byte) {
	for _, name := range t.Names() {
		rules := t[name].rules
		encoded = wire.AppendUint(wire.AppendBytes(encoded, name), uint64(len(rules)))
		for _, rule := range rules {
			encoded = wire.AppendBytes(encoded, rule)
		}
	}
	return encoded
}

// Decode returns the table that Encode wrote, which shares the users that t has alike. It always has the default user.
// A user whose rules only a newer release can read is off, and may do nothing.
func (t Table) Decode(encoded []byte) (Table, error) {
	decoded := Table{}
	if err := decoded.ResetDefault(); err != nil {
		return nil, err
	}
	in := wire.NewReader(encoded)
	for in.Len() > 0 && in.Err() == nil {
		name, rules := string(in.Bytes()), make([]string, in.Count())
		for i := range rules {
			rules[i] = string(in.Bytes())
		}
		if known := t[name]; known != nil && slices.Equal(known.rules, rules) {
			decoded[name] = known
		} else if user, err := NewUser(name, rules...); err == nil {
			decoded[name] = user
		} else if decoded[name], err = NewUser(name); err != nil {
			return nil, err
		}
	}
	return decoded, in.Err()
}

// ResetDefault makes the default user what it is in a new cluster.
func (t Table) ResetDefault() (err error) {
	t[Default], err = Superuser(Default)
	return err
}

// ForMap returns the table as the controllers keep it.
func (t Table) ForMap() (clustermap.Users, error) {
	users := clustermap.Users{Table: t.Encode(), OwnPassword: !t[Default].noPassword}
	if len(t) > maxUsers || len(users.Table) > maxTableBytes {
		return users, errTableFull
	}
	return users, nil
}

// GuardedBy returns u with a process's password, if there is one and u needs none.
func (u *User) GuardedBy(password string) *User {
	if password == "" || !u.noPassword {
		return u
	}
	guarded := *u
	guarded.noPassword, guarded.hashes = false, []string{hashOf([]byte(password))}
	guarded.rules = guarded.describe()
	return &guarded
}

// Set applies rules to a user, who is made if need be. The default user goes on following each
// process's password until the rules give it others. The one given here is then among those.
func (t Table) Set(name string, rules []string, password string) (err error) {
	before := t[name]
	if before == nil {
		before = &User{Permissions: Permissions{Name: name}}
	}
	inherits := name == Default && before.noPassword && password != ""
	if inherits {
		before = before.GuardedBy(password)
	}
	after, err := before.With(rules...)
	if err == nil && inherits && slices.Equal(after.hashes, before.hashes) {
		after, err = after.With("nopass")
	}
	if err == nil {
		t[name] = after
	}
	return err
}
