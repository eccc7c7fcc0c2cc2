package admin

import (
	"cmp"
	"context"
	"strconv"

	"lanternfall.example/tallow/internal/front/session"
	"lanternfall.example/tallow/internal/front/users"
	"lanternfall.example/tallow/internal/proto/acl"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// ACL answers the subcommands that the session has left.
func (c Commands) ACL(args [][]byte) Work { return c.Users.Answerer(c.Session.UserName(), nil, args) }

// parseStamp reads an era and a version.
func parseStamp(args [][]byte) (*clustermap.Stamp, error) {
	era, badEra := strconv.ParseUint(string(args[0]), 10, 64)
	version, badVersion := strconv.ParseUint(string(args[1]), 10, 63)
	if badEra != nil || badVersion != nil {
		return nil, command.ErrNotInteger
	}
	return &clustermap.Stamp{Era: clustermap.EraID(era), Version: clustermap.Version(version)}, nil
}

// GuardsUsers reports whether a TALLOW command is one for [Commands.GuardUsers].
func GuardsUsers(args [][]byte) bool {
	subcommand := session.Subcommand(args)
	return subcommand == "edition" && len(args) == 2 || subcommand == "ifusers" && len(args) >= 6
}

// GuardUsers answers "TALLOW EDITION" and "TALLOW IFUSERS era version ACL subcommand ...".
// A client names the edition that it has read in its change, so that a delayed change cannot undo a later one.
func (c Commands) GuardUsers(args [][]byte) Work {
	if len(args) == 2 {
		stamp := c.Users.Current().Edition.Stamp()
		era, version := strconv.FormatUint(uint64(stamp.Era), 10), strconv.FormatUint(uint64(stamp.Version), 10)
		return func(context.Context) ([]byte, error) {
			return resp.AppendBulks(resp.AppendArray(nil, 2), era, version), nil
		}
	}
	change := args[4:]
	if !command.IsWord(change[0], "acl") {
		return refuse(command.Error("ERR TALLOW IFUSERS runs only ACL"))
	}
	_, invalid := command.Parse(change) // its user's rights have then not been checked
	base, err := parseStamp(args[2:])
	if err := cmp.Or(invalid, err); err != nil {
		return refuse(err)
	}
	return c.Users.Answerer(c.Session.UserName(), base, change)
}

// FollowUsers answers "TALLOW FOLLOW [era version]", given what follows FOLLOW.
func (c Commands) FollowUsers(args [][]byte) Work {
	var have *clustermap.Stamp
	if len(args) > 0 {
		var err error
		if have, err = parseStamp(args); err != nil {
			return refuse(err)
		}
	}
	id, login := c.Session.ID(), c.Session.Login()
	return func(ctx context.Context) ([]byte, error) { return c.Users.Follow(ctx, id, login, have) }
}

// DenialsSection returns the counts of refused logins and commands, for INFO.
func DenialsSection(directory *users.Directory) session.Section {
	total := directory.Log.Total
	return session.Section{Name: "Stats", Fields: []session.Field{
		{Name: "acl_access_denied_auth", Value: total(acl.ForLogin)},
		{Name: "acl_access_denied_cmd", Value: total(acl.ForCommand)},
		{Name: "acl_access_denied_key", Value: total(acl.ForKey) + total(acl.ForOption)},
		{Name: "acl_access_denied_channel", Value: total(acl.ForChannel)},
	}}
}
