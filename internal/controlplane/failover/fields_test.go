package failover

import (
	"reflect"
	"slices"
	"testing"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

// These tests go through the map's fields by reflection, so that a new one must either survive or be put on a list here.

// alter gives a value, and all that is in it, something else than it had. It shares no memory with the old one.
func alter(v reflect.Value) {
	switch {
	case v.Type() == reflect.TypeFor[clustermap.Users]():
		users := clustermap.Users{Changed: 1000, OwnPassword: true}
		users.Add(clustermap.UserRecord{Name: "game", Rules: []string{"on"}})
		v.Set(reflect.ValueOf(users))
	case v.CanInt():
		v.SetInt(v.Int() + 1000)
	case v.CanUint():
		v.SetUint(v.Uint() + 1000)
	case v.Kind() == reflect.Bool:
		v.SetBool(!v.Bool())
	case v.Kind() == reflect.String:
		v.SetString(v.String() + "x")
	case v.Kind() == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		alter(v.Elem())
	case v.Kind() == reflect.Slice:
		v.Set(reflect.Append(v.Slice3(0, v.Len(), v.Len()), reflect.Zero(v.Type().Elem())))
		alter(v.Index(v.Len() - 1))
	default:
		for i := range v.NumField() {
			alter(v.Field(i))
		}
	}
}

// eachAltered runs a test on a copy of a struct for each field that is not left out, with that field altered.
func eachAltered[T any](t *testing.T, original *T, leftOut []string, test func(t *testing.T, field string, altered *T)) {
	for _, field := range reflect.VisibleFields(reflect.TypeFor[T]()) {
		if altered := *original; !slices.Contains(leftOut, field.Name) {
			alter(reflect.ValueOf(&altered).Elem().FieldByIndex(field.Index))
			t.Run(field.Name, func(t *testing.T) { test(t, field.Name, &altered) })
		}
	}
}

// expectSetting compares a field of two maps, but for what each history has of its own: versions, and a hot slot's edges.
func expectSetting(t *testing.T, field string, got, want *clustermap.Map) {
	t.Helper()
	setting := func(m clustermap.Map) any {
		m.Users.Changed, m.Users.Origins, m.Standby.Changed, m.Hot = 0, nil, 0, withoutEdges(m.Hot)
		return reflect.ValueOf(m).FieldByName(field).Interface()
	}
	if !reflect.DeepEqual(setting(*got), setting(*want)) {
		t.Errorf("got %+v, want %+v", setting(*got), setting(*want))
	}
}

func TestEachFieldOfTheMapReachesTheNodes(t *testing.T) {
	eachAltered(t, newRegion(t, 1).state.Map, []string{"Nodes", "Partitions"}, func(t *testing.T, _ string, m *clustermap.Map) {
		if got, err := new(clustermap.Map).Apply(m.Since(0)); err != nil || !reflect.DeepEqual(got, m) {
			t.Errorf("got %+v (%v), want %+v", got, err, m)
		}
	})
}

func TestEachFieldOfTheMapSurvivesARebuild(t *testing.T) {
	s := newRegion(t, 1)
	saved := s.state.Map
	rebuilt := func(next *clustermap.Map) *clustermap.Map {
		if !control.MustSaveFirst(saved, next, s.member(a)) {
			next = saved // every node dies before its timer saves the map
		}
		return rebuild(next, nil, 0, Founding{Era: 3}, 0).Map
	}
	madeAnew := []string{"Version", "Eras", "Controllers", "RollCall", "Nodes", "Partitions"}
	eachAltered(t, saved, madeAnew, func(t *testing.T, field string, next *clustermap.Map) { expectSetting(t, field, rebuilt(next), next) })

	learntAgain := []string{
		"Changed", "Incarnation", "Zone", "ClientAddr", "PeerAddr", "ReadPort", "Memory", "Cores", "Level", "Build", "Access",
		"Bar", "Down", "Stopping", "Disk", "Holds", "Processes", "LostDisk", "Dormant", "Admitted",
	}
	eachAltered(t, saved.Node(spare), learntAgain, func(t *testing.T, _ string, node *clustermap.Node) {
		next := *saved
		if next.Nodes = append(slices.Clone(saved.Nodes[:spare-1]), node); !control.MustSaveFirst(saved, &next, s.member(a)) {
			t.Error("a node may act on it without saving it")
		}
	})
}

func TestEachSettingSurvivesAPromotion(t *testing.T) {
	eachClustersOwn := []string{
		"Cluster", "Version", "Level", "Restore", "Clock", "ExtraCopies", "Eras", "Controllers", "RollCall", "Home", "Standby", "Nodes", "Partitions",
	}
	eachAltered(t, newRegion(t, 1).state.Map, eachClustersOwn, func(t *testing.T, field string, next *clustermap.Map) {
		source, standby := newPair(t)
		next.Version++
		source.state.Map = next
		standby.catchUp(source, 5)
		standby.expectRole(standby.orderTwice(standby.promoteOrder(0)), clustermap.Promoting)
		expectSetting(t, field, standby.state.Map, next)
	})
}
