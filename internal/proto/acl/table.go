package acl

import (
	"fmt"
	"maps"
	"slices"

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

// Encode returns every user's record. Passwords are there only as hashes.
func (t Table) Encode() (users clustermap.Users) {
	for _, name := range t.Names() {
		users.Add(clustermap.UserRecord{Name: name, Rules: t[name].rules, UserOrigin: clustermap.UserOrigin{Made: t[name].made}})
	}
	return users
}

// Decode is DecodePart for all of a cluster's users, which always include the default one.
func (t Table) Decode(users clustermap.Users) (Table, error) {
	decoded, err := t.DecodePart(users)
	if err == nil && decoded[Default] == nil {
		err = decoded.ResetDefault()
	}
	return decoded, err
}

// DecodePart returns the table that Encode wrote, which shares the users that t has alike.
// A user whose rules only a newer release can read is off, and may do nothing.
func (t Table) DecodePart(users clustermap.Users) (Table, error) {
	records, err := users.Records()
	if err != nil {
		return nil, err
	}
	decoded := Table{}
	for _, record := range records {
		if record.Name == Default { // it is never deleted, though the map may leave it out
			record.Made = clustermap.Stamp{}
		}
		user := t[record.Name]
		if user == nil || user.made != record.Made || !slices.Equal(user.rules, record.Rules) {
			if user, err = NewUser(record.Name, withoutVoidRules(record.Rules)...); err != nil {
				user, err = NewUser(record.Name)
			}
			if err != nil {
				return nil, err
			}
			user.made = record.Made
		}
		decoded[record.Name] = user
	}
	return decoded, nil
}

// GuardsNothing reports whether there is only the default user, who needs no password and may do anything.
func (t Table) GuardsNothing() bool {
	return len(t) == 1 && t[Default].IsOpen() && t[Default].unrestricted
}

// ResetDefault makes the default user what it is in a new cluster.
func (t Table) ResetDefault() (err error) {
	t[Default], err = Superuser(Default)
	return err
}

// ForMap returns the table as the controllers are given it, which is without a default user who is as in a new cluster.
func (t Table) ForMap() (clustermap.Users, error) {
	kept := maps.Clone(t)
	if err := kept.ResetDefault(); err != nil {
		return clustermap.Users{}, err
	}
	if slices.Equal(kept[Default].rules, t[Default].rules) {
		delete(kept, Default)
	} else {
		kept = t
	}
	users := clustermap.Users{Table: kept.Encode().Table, OwnPassword: !t[Default].noPassword}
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
