package users

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"slices"
	"strconv"
	"strings"

	"lanternfall.example/tallow/internal/proto/acl"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// A request is one use of ACL.
type request struct {
	*Directory
	ctx    context.Context
	caller string
	base   *clustermap.Stamp
	args   []string // after the subcommand
}

// A subcommand takes between least and most arguments, and returns its neutral reply. One that changes users runs at a node.
type subcommand struct {
	least, most int
	changes     bool
	run         func(request) ([]byte, error)
}

var subcommands = map[string]subcommand{
	"setuser": {1, resp.MaxArguments, true, request.setUser},
	"deluser": {1, resp.MaxArguments, true, request.deleteUsers},
	"getuser": {1, 1, false, request.getUser},
	"list":    {0, 0, false, request.list},
	"users":   {0, 0, false, func(r request) ([]byte, error) { return texts(r.Current().Table.Names()), nil }},
	"whoami":  {0, 0, false, func(r request) ([]byte, error) { return resp.AppendBulk(nil, r.caller), nil }},
	"cat":     {0, 1, false, request.categories},
	"genpass": {0, 1, false, request.generatePassword},
	"dryrun":  {2, resp.MaxArguments, false, request.dryRun},
	"log":     {0, 1, false, request.log},
	"save":    {0, 0, false, func(request) ([]byte, error) { return resp.AppendOK(nil), nil }},
	"load":    {0, 0, false, func(request) ([]byte, error) { return nil, errNoFile }},
	"help":    {0, 0, false, request.help},
}

const (
	errNoFile  command.Error = "ERR Tallow has no ACL file: the cluster keeps each ACL SETUSER by itself"
	errNoStore command.Error = "ERR this server belongs to no cluster that could keep users"
)

// IsChange reports whether an ACL command is one that changes users.
func IsChange(args [][]byte) bool { return subcommands[strings.ToLower(string(args[1]))].changes }

// Answerer returns what answers ACL for a user, which may block. It has copied the arguments.
// Base, if set, names the only edition that the command may change.
func (d *Directory) Answerer(caller string, base *clustermap.Stamp, args [][]byte) func(context.Context) ([]byte, error) {
	words := make([]string, len(args))
	for i, arg := range args {
		words[i] = string(arg)
	}
	return func(ctx context.Context) ([]byte, error) {
		name, count := strings.ToLower(words[1]), len(words)-2
		switch sub, known := subcommands[name]; {
		case !known:
			return nil, command.Error("ERR unknown subcommand " + command.Quote([]byte(words[1])) + ". Try ACL HELP.")
		case count < sub.least || count > sub.most:
			return nil, command.WrongArity("acl|" + name)
		case sub.changes && d.Forward != nil:
			return d.Forward(ctx, base, words)
		case sub.changes && d.Store == nil:
			return nil, errNoStore
		default:
			return sub.run(request{d, ctx, caller, base, words[2:]})
		}
	}
}

func texts(list []string) []byte { return resp.AppendBulks(resp.AppendArray(nil, len(list)), list...) }

func (r request) setUser() ([]byte, error) {
	return resp.AppendOK(nil), r.Store.Change(r.ctx, r.base, func(t acl.Table) error { return t.Set(r.args[0], r.args[1:], r.password) })
}

func (r request) deleteUsers() ([]byte, error) {
	if slices.Contains(r.args, acl.Default) {
		return nil, command.Error("ERR The 'default' user cannot be removed")
	}
	var deleted int
	err := r.Store.Change(r.ctx, r.base, func(t acl.Table) error {
		before := len(t)
		for _, name := range r.args {
			delete(t, name)
		}
		deleted = before - len(t)
		return nil
	})
	return resp.AppendInt(nil, int64(deleted)), err
}

func (r request) getUser() ([]byte, error) {
	if user := r.Current().Table[r.args[0]]; user != nil {
		return user.AppendDescription(nil), nil
	}
	return resp.AppendNull(nil), nil
}

func (r request) list() ([]byte, error) {
	table := r.Current().Table
	lines := table.Names()
	for i, name := range lines {
		lines[i] = table[name].String()
	}
	return texts(lines), nil
}

func (r request) categories() ([]byte, error) {
	if len(r.args) == 0 {
		return texts(command.Categories), nil
	}
	if category := strings.ToLower(r.args[0]); slices.Contains(command.Categories, category) {
		return texts(acl.Members(category)), nil
	}
	return nil, command.Error("ERR Unknown category " + command.Quote([]byte(r.args[0])))
}

// number returns the only argument, or usual if there is none.
func (r request) number(usual int) (int, error) {
	if len(r.args) == 0 {
		return usual, nil
	}
	n, err := strconv.Atoi(r.args[0])
	if err != nil {
		return 0, command.ErrNotInteger
	}
	return n, nil
}

func (r request) generatePassword() ([]byte, error) {
	bits, err := r.number(256)
	if err != nil {
		return nil, err
	}
	if bits <= 0 || bits > 4096 {
		return nil, command.Error("ERR ACL GENPASS argument must be the number of bits for the output password, a positive number up to 4096")
	}
	random := make([]byte, (bits+7)/8)
	_, _ = rand.Read(random) // never fails
	return resp.AppendBulk(nil, hex.EncodeToString(random)[:(bits+3)/4]), nil
}

func (r request) dryRun() ([]byte, error) {
	var args [][]byte
	for _, arg := range r.args[1:] {
		args = append(args, []byte(arg))
	}
	user := r.Current().Table[r.args[0]]
	cmd, _ := command.Parse(args) // only permissions are in question
	switch {
	case user == nil:
		return nil, command.Error("ERR User " + command.Quote([]byte(r.args[0])) + " not found")
	case cmd.Spec == nil:
		return nil, command.Error("ERR Command " + command.Quote(cmd.Args[0]) + " not found")
	case !cmd.Spec.AcceptsCount(len(cmd.Args)):
		return nil, command.WrongArity(cmd.Spec.Name)
	case cmd.Spec.Is(command.Wrapper):
		return nil, command.Error("ERR the argument or the place of '" + cmd.Spec.Name + "' is wrong")
	}
	if denial := user.Check(&cmd); denial != nil {
		return resp.AppendBulk(nil, denial.Explain()), nil
	}
	return resp.AppendOK(nil), nil
}

func (r request) log() ([]byte, error) {
	if len(r.args) == 1 && strings.EqualFold(r.args[0], "reset") {
		r.Log.Reset()
		return resp.AppendOK(nil), nil
	}
	count, err := r.number(10)
	return r.Log.AppendLatest(nil, count), err
}

func (request) help() ([]byte, error) {
	lines := []string{
		"ACL <subcommand> [<arg> ...]. Users belong to the whole cluster. Subcommands are:",
		"SETUSER <username> [<rule> ...]", "    Make or change a user.",
		"DELUSER <username> [<username> ...]", "    Delete users, and close their connections.",
		"GETUSER <username>", "    Describe a user.",
		"LIST", "    Give every user's rules.",
		"USERS", "    Give every user's name.",
		"WHOAMI", "    Name this connection's user.",
		"CAT [<category>]", "    List the categories, or the commands of one.",
		"GENPASS [<bits>]", "    Make a random password.",
		"DRYRUN <username> <command> [<arg> ...]", "    Tell whether a user may run a command.",
		"LOG [<count> | RESET]", "    Show or forget what this process has refused.",
	}
	reply := resp.AppendArray(nil, len(lines))
	for _, line := range lines {
		reply = resp.AppendStatus(reply, line)
	}
	return reply, nil
}
