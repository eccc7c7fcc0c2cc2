package acl_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/proto/acl"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

func parse(words ...string) *command.Command {
	var args [][]byte
	for _, word := range words {
		args = append(args, []byte(word))
	}
	cmd, _ := command.Parse(args)
	return &cmd
}

func newUser(t testing.TB, rules ...string) *acl.User {
	t.Helper()
	user, err := acl.NewUser("u", rules...)
	if err != nil {
		t.Fatal(err)
	}
	return user
}

func TestReadOnlyUserCanRunNoWrite(t *testing.T) {
	for _, user := range []*acl.User{newUser(t, "~*", "+@read"), newUser(t, "~*", "+@all", "-@write", "-@scripting")} {
		for _, spec := range command.All() {
			changesNoKey := spec.Name == "dropreply" || spec.Is(command.CarriesStep)
			if spec.Is(command.Write) && !changesNoKey && verdictOf(user, sampleOf(spec)) == "OK" {
				t.Errorf("%v may run %s", user, spec.Name)
			}
		}
	}
}

func TestTallowsOwnCommands(t *testing.T) {
	user := newUser(t, "%R~r", "~w", "+@read", "+@sortedset", "+watch")
	for line, allowed := range map[string]bool{
		"zaround r m 1": true, "zaround x m 1": false, "version r": true, "freeze w": false, "watchtoken r": true, "watchtoken x": false,
		"once 1700000000000-a zincrby w 1 m": true, "once 1700000000000-a zincrby r 1 m": false, "once 1700000000000-a strict ifversion 1 set w v": false,
		"dropreply w id": true, "dropreply r id": false, "dropreply x id": false, "shelve w CLEAR": false, "shelved w x": false,
		"sort_ro r BY nosort": true, "sort_ro r BY x*": false, "sort_ro r LIMIT 0 1 GET # GET x*": false,
	} {
		if got := verdictOf(user, strings.Fields(line)); (got == "OK") != allowed {
			t.Errorf("%s: %s", line, got)
		}
	}
	if _, err := user.With("-once"); err == nil {
		t.Error("took a rule that would have no effect")
	}
}

// No rule can name DELEX while release 0.4 may read it, so whoever is denied DEL must not get it by a category.
func TestDelexGoesWithDel(t *testing.T) {
	for rules, allowed := range map[string]bool{"+del": true, "+@all": true, "+@write": true, "+@all -del": false, "+@write -del": false, "+@string": false} {
		user, cmd := newUser(t, strings.Fields("~* "+rules)...), parse("delex", "k", "ifne", "v")
		direct, inScript := user.Check(cmd) == nil, acl.ReadRestrictions(restrictionsOf(newUser(t, "~*", "+@all", "-get"), user)).Check(cmd, nil) == nil
		if direct != allowed || inScript != allowed {
			t.Errorf("%s: allowed is %t, and in a script %t", rules, direct, inScript)
		}
	}
}

func restrictionsOf(users ...*acl.User) []byte {
	script := parse("eval", "", "0")
	for _, user := range users {
		script.Restrict(user.ForScripts())
	}
	return script.Restrictions()
}

func TestScriptCarriesAllOfItsUsersPermissions(t *testing.T) {
	user := newUser(t, "+@all", "-@hash", "-object|encoding", "%R~f*", "&a", "(+@write -set +set|first %W~* allchannels +publish)")
	carried := acl.ReadRestrictions(restrictionsOf(newUser(t, "+@all", "~*", "&*"), user))
	for _, spec := range command.All() {
		if !spec.RunsInScripts() {
			continue
		}
		cmd := parse(sampleOf(spec)...)
		if got, want := carried.Check(cmd, nil), user.Check(cmd); fmt.Sprint(got) != fmt.Sprint(want) {
			t.Errorf("%s: %v in a script, and %v outside", spec.Name, got, want)
		}
	}
}

func FuzzForgedRestrictionsGainNothing(f *testing.F) {
	everything, reader := restrictionsOf(newUser(f, "+@all", "~*")), newUser(f, "+@read", "~*")
	for _, seed := range [][]byte{everything, everything[:9], {0}, {0x80}, {2, 0, 0}, {byte(len(reader.ForScripts()) + 1)}} {
		f.Add(seed)
	}
	// This one would take what follows it for a channel's pattern.
	swallowing := append(bytes.Clone(everything[:len(everything)-1]), 1)
	swallowing[0] += byte(len(reader.ForScripts()) + 1)
	f.Add(swallowing)
	f.Fuzz(func(t *testing.T, forged []byte) {
		script, err := command.Parse([][]byte{[]byte("eval"), nil, append([]byte("0\x00"), forged...)})
		if err != nil {
			return
		}
		script.Restrict(reader.ForScripts())
		if acl.ReadRestrictions(script.Restrictions()).Check(parse("set", "k", "v"), nil) == nil {
			t.Error("a reader may write")
		}
	})
}

func TestDefaultUserFollowsTheProcessUntilItHasPasswords(t *testing.T) {
	table, _ := acl.Table{}.Decode(clustermap.Users{})
	for _, step := range []struct{ rule, admitted string }{
		{"-flushall", "later"}, {">second", "first second"}, {"<first", "second"}, {"nopass", "later"}, {"resetpass", ""},
	} {
		if err := table.Set(acl.Default, []string{step.rule}, "first"); err != nil {
			t.Fatal(err)
		}
		for _, password := range []string{"first", "second", "later"} {
			if _, got := table[acl.Default].GuardedBy("later").LogIn([]byte(password)); got != strings.Contains(step.admitted, password) {
				t.Errorf("after %s, %q is admitted: %v", step.rule, password, got)
			}
			if bytes.Contains(table.Encode().Table, []byte(password)) {
				t.Errorf("%q is stored", password)
			}
		}
	}
}

func TestLimits(t *testing.T) {
	if _, err := acl.NewUser("u", "~"+strings.Repeat("k", 40_000)); err == nil {
		t.Error("took a huge user")
	}
	table, _ := acl.Table{}.Decode(clustermap.Users{})
	for i := range 1024 {
		table[fmt.Sprint(i)] = newUser(t)
	}
	if _, err := table.ForMap(); err == nil {
		t.Error("took 1,025 users")
	}
}

func BenchmarkCheck(b *testing.B) {
	user, cmd := newUser(b, "+@all", "-@dangerous", "~player:*", "~season:*"), parse("zincrby", "season:7", "1", "m")
	for b.Loop() {
		if user.Check(cmd) != nil {
			b.Fatal("refused")
		}
	}
}

// A gateway of the last release would take a user with any other rule for one without rights.
func TestRulesKeepOnlyTheNamesThatTheLastReleaseKnows(t *testing.T) {
	for _, spec := range command.All() {
		user, err := acl.NewUser("u", "+"+spec.Name)
		isKnown := spec.Level <= clustermap.Level5 || spec.CallsFunction() || spec.Name == "function" // as commands that it leaves out
		if isKept := err == nil && strings.Contains(user.String(), "+"+spec.Name); isKept != isKnown {
			t.Errorf("a rule for %s is kept: %t (%v)", spec.Name, isKept, err)
		}
	}
}

// Log entries carry a script's permissions, so replicas of release 0.4 must judge them alike.
func TestWriteVersionHasItsOwnRules(t *testing.T) {
	for rules, allowed := range map[string]bool{"+writeversion": true, "+version": false, "+@all -version": true, "+@all -writeversion": false} {
		user := newUser(t, strings.Fields("~k "+rules)...)
		inScript := acl.ReadRestrictions(restrictionsOf(user)).Check(parse("writeversion", "k"), func(int) {}) == nil
		if got := verdictOf(user, []string{"writeversion", "k"}); (got == "OK") != allowed || inScript != allowed {
			t.Errorf("under %s it got %s, and in a script %t", rules, got, inScript)
		}
	}
}
