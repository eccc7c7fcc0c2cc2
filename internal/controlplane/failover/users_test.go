package failover

import (
	"errors"
	"testing"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

func TestUsersChangeOnlyAtLevel4AndFromTheNewest(t *testing.T) {
	s := newScript(t)
	set := func(basis clustermap.Version, table string) error {
		return s.apply(&Command{Order: &Order{Users: &clustermap.Users{Changed: basis, Table: []byte(table)}}}).OrderErr
	}
	s.state.Map.Level = clustermap.Level3
	if err := set(0, "a"); !errors.Is(err, errUsersNeedLevel) {
		t.Errorf("at level 3: %v", err)
	}
	s.apply(&Command{Level: clustermap.Level4})
	if first, second := set(0, "a"), set(0, "b"); first != nil || !errors.Is(second, ErrUsersChanged) {
		t.Errorf("two changes of the same users: %v and %v", first, second)
	}
	if m := s.state.Map; string(m.Since(m.Version-1).Users.Table) != "a" || m.Since(m.Version).Users != nil {
		t.Errorf("the users are %+v at version %d", m.Users, m.Version)
	}
}
