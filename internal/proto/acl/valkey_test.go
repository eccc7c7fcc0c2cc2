package acl_test

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/proto/acl"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

func startValkey(t *testing.T) (ask func(args ...string) resp.Value) {
	socket := testcluster.Valkey(t)
	replies := resp.NewReader(socket)
	return func(args ...string) resp.Value {
		t.Helper()
		if _, err := socket.Write(resp.AppendCommand(nil, args...)); err != nil {
			t.Fatal(err)
		}
		reply, err := replies.ReadValue()
		if err != nil {
			t.Fatal(err)
		}
		return reply
	}
}

func TestCategoriesAreValkeys(t *testing.T) {
	ask := startValkey(t)
	for _, category := range command.Categories {
		var want []string
		for _, member := range ask("ACL", "CAT", category).Elements {
			name, subcommand, _ := strings.Cut(member.Text(), "|")
			if spec := command.Lookup([]byte(name)); spec != nil && (subcommand == "" || slices.Contains(spec.Subcommands(), subcommand)) {
				want = append(want, member.Text())
			}
		}
		got := acl.Members(category)
		for _, name := range slices.Concat(got, want) {
			spec := command.Lookup([]byte(name))
			if isOwn := spec != nil && spec.Is(command.Extension); !isOwn && slices.Contains(got, name) != slices.Contains(want, name) {
				t.Errorf("%s in @%s: Valkey says %v; see proto/command/access.go", name, category, slices.Contains(want, name))
			}
		}
	}
}

// sampleOf returns a command whose keys are "first", and then "other".
func sampleOf(spec *command.Spec) []string {
	args := append([]string{spec.Name}, slices.Repeat([]string{"2"}, max(spec.Arity, 2-spec.Arity)-1)...)
	if subcommands := spec.Subcommands(); len(subcommands) > 0 {
		args = []string{spec.Name, subcommands[0], "2"}
	}
	cmd, name := parse(args...), "first"
	for i, arg := range cmd.ArgsRenaming(func([]byte) (key []byte) {
		key, name = []byte(name), "other"
		return key
	}) {
		args[i] = string(arg)
	}
	return args
}

func verdictOf(user *acl.User, args []string) string {
	if denial := user.Check(parse(args...)); denial != nil {
		return denial.Explain()
	}
	return "OK"
}

func TestEachCommandNeedsOfItsKeysWhatItDoesInValkey(t *testing.T) {
	ask := startValkey(t)
	samples := [][]string{{"set", "first", "v", "GET"}, {"set", "first", "GET"}, {"sort", "first", "STORE", "other"}}
	for _, spec := range acl.Commands() {
		if hasKeys := spec.Keys.First > 0 || spec.Keys.Movable(); hasKeys && !spec.Is(command.Extension) {
			samples = append(samples, sampleOf(spec))
		}
	}
	grants := []string{"~", "%R~", "%W~", "~not-"}
	for i := range len(grants) * len(grants) {
		rules := []string{"reset", "+@all", grants[i/len(grants)] + "first", grants[i%len(grants)] + "other"}
		ask(append([]string{"ACL", "SETUSER", "u"}, rules...)...)
		user := newUser(t, rules...)
		for _, args := range samples {
			want := ask(append([]string{"ACL", "DRYRUN", "u"}, args...)...)
			if args[0] == "hgetex" { // Valkey 9.1 lets it delete fields for a user who may only read the key
				want = ask("ACL", "DRYRUN", "u", "getex", args[1])
			}
			if got := verdictOf(user, args); want.Kind != resp.Error && got != want.Text() {
				t.Errorf("%v under %v: %s, and Valkey says %s", args, rules, got, want.Text())
			}
		}
	}
}

var (
	sampleRules = append(strings.Fields(`on off nopass resetpass >a >b <a <b #12 reset clearselectors allkeys resetkeys ~a* %R~a* %W~a* %rw~b %R~b* %X~a %~a %R
		allchannels resetchannels &news.* &x +@all -@all allcommands +@read -@read +@write -@dangerous +@admin -@slow +@fast +@pubsub +@connection -@keyspace
		+@none +get -get +SET -set +nothing -client +client +client|id -client|list +client|none +config|get -acl|setuser +select|0 -select|0 +get| +client|id|x -debug
		(+get ~a*) () (on) sideways`), "(+set %W~b*)", "(&x +@pubsub)", "~a b", "")
	sampleCommands = []string{
		"get a1", "get b", "set a1 v", "set b1 v", "set b1 v get", "exists b", "copy a1 b1", "mget a1 b", "client id", "client list", "config get x", "acl setuser x",
		"acl whoami", "select 0", "select 1", "flushall", "ping", "publish news.1 m", "subscribe x news.1", "psubscribe news.*", "psubscribe news.1*", "unsubscribe y", "auth x",
	}
)

func TestRandomRulesMeanWhatTheyDoInValkey(t *testing.T) {
	ask, random, table := startValkey(t), rand.New(rand.NewPCG(1, 2)), acl.Table{"u": newUser(t)}
	ask("ACL", "SETUSER", "u")
	for range 1500 {
		var rules []string
		for range 1 + random.IntN(3) {
			rules = append(rules, sampleRules[random.IntN(len(sampleRules))])
		}
		got, want := "OK", ask(append([]string{"ACL", "SETUSER", "u"}, rules...)...).Text()
		if err := table.Set("u", rules, ""); err != nil {
			got = err.Error()
		}
		if got != want {
			t.Fatalf("%q: %s, and Valkey says %s", rules, got, want)
		}
		stored, err := acl.Table{}.Decode(table.Encode())
		if err != nil {
			t.Fatal(err)
		}
		user := stored["u"]
		described, _ := resp.Decode(user.AppendDescription(nil), resp.RESP2)
		if got, want := user.String()+described.String(), ask("ACL", "LIST").Elements[1].Text()+ask("ACL", "GETUSER", "u").String(); got != want {
			t.Fatalf("after %q:\n%s\nand Valkey has\n%s", rules, got, want)
		}
		for range 6 {
			args := strings.Fields(sampleCommands[random.IntN(len(sampleCommands))])
			if got, want := verdictOf(user, args), ask(append([]string{"ACL", "DRYRUN", "u"}, args...)...).Text(); got != want {
				t.Fatalf("%v as %v: %s, and Valkey says %s", args, user, got, want)
			}
		}
	}
}
