package failover

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

// withUsers returns the map that follows from m in a new era, after changes such as "name=rule" and "name=", which deletes.
func withUsers(t *testing.T, m *clustermap.Map, era clustermap.EraID, changes string) *clustermap.Map {
	s := newScript(t)
	s.state.Map = m
	s.apply(&Command{Founding: &Founding{Era: era}})
	for change := range strings.FieldsSeq(changes) {
		table := rulesByName(t, s.state.Map)
		name, rule, _ := strings.Cut(change, "=")
		if table[name] = rule; rule == "" {
			delete(table, name)
		}
		next := clustermap.Users{Changed: s.state.Map.Users.Changed}
		for _, name := range slices.Sorted(maps.Keys(table)) {
			next.Add(clustermap.UserRecord{Name: name, Rules: []string{table[name]}})
		}
		if err := s.apply(&Command{Order: &Order{Users: &next, UsersEra: era}}).OrderErr; err != nil {
			t.Fatal(err)
		}
	}
	return s.state.Map
}

func rulesByName(t *testing.T, m *clustermap.Map) map[string]string {
	records, err := m.Users.Records()
	if err != nil {
		t.Fatal(err)
	}
	table := map[string]string{}
	for _, record := range records {
		table[record.Name] = strings.Join(record.Rules, " ")
	}
	return table
}

func TestMergeOfUsersUndoesNoChange(t *testing.T) {
	first := newScript(t).state.Map
	first.Level = clustermap.Level5
	common := withUsers(t, first, 11, "a=old default=old")
	for _, test := range []struct {
		one, other string
		want       map[string]string
	}{
		{"a=", "b=new", map[string]string{"b": "new", "default": "old"}},
		{"a=new", "default=new", map[string]string{"a": "new", "default": "new"}},
		{"a=", "a=new", map[string]string{"default": "old"}},
		{"a= a=anew", "b=new b=", map[string]string{"a": "anew", "default": "old"}},
		{"a=same", "a=same", map[string]string{"a": "same", "default": "old"}},
		{"a=this", "a=that", map[string]string{"a": "", "default": "old"}},
		{"default=", "a=new", map[string]string{"a": "new"}},
		{"default=", "default=new", map[string]string{"a": "old", "default": ""}},
	} {
		one, other := withUsers(t, common, 12, test.one), withUsers(t, common, 13, test.other)
		for _, base := range []*clustermap.Map{common, one, other} {
			rebuilt := rebuild(base, nil, 0, Founding{Era: 14}, 0).Map
			mergeUsers(rebuilt, base, []*control.HeldUsers{control.UsersHeldIn(common), control.UsersHeldIn(one), nil, control.UsersHeldIn(other)})
			if got := rulesByName(t, rebuilt); !maps.Equal(got, test.want) {
				t.Errorf("%q and %q, from era %d: got %v, want %v", test.one, test.other, base.Stamp().Era, got, test.want)
			}
		}
	}
}
