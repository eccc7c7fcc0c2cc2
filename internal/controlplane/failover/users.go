package failover

import (
	"errors"
	"slices"
	"strings"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// Refusals of an order that sets the users.
var (
	ErrUsersChanged  = errors.New("the users have changed meanwhile")
	errUsersNeedInit = errors.New("users can be set only after `tallow init`")
)

// CheckUsersAllowed says why a cluster cannot keep users yet, if it cannot.
func CheckUsersAllowed(m *clustermap.Map) error {
	if !m.Created() {
		return errUsersNeedInit
	}
	return nil
}

// setUsers counts even a change that alters nothing. A delayed one that names the same base must fail,
// or it could make a user just after a deletion that found none.
func (e *edit) setUsers(users clustermap.Users, era clustermap.EraID) error {
	if err := CheckUsersAllowed(e.Map); err != nil {
		return err
	}
	if users.Changed != e.Map.Users.Changed {
		return ErrUsersChanged
	}
	if usersHaveNoOrigins(e.Map.Level) {
		return e.setUsersWithoutOrigins(users)
	}
	if era != 0 && era != e.Map.Stamp().Era {
		return ErrUsersChanged
	}
	before, beforeErr := e.Map.Users.Records()
	after, afterErr := users.Records()
	if err := errors.Join(beforeErr, afterErr); err != nil {
		return err
	}
	m := e.changeMap()
	m.Users = clustermap.Users{Changed: m.Version, OwnPassword: users.OwnPassword}
	for _, record := range after {
		record.UserOrigin = originOf(record, before, originStamp(m))
		m.Users.Add(record)
	}
	return nil
}

// originStamp leaves out the cluster, which is the same for all users.
func originStamp(m *clustermap.Map) clustermap.Stamp {
	return clustermap.Stamp{Era: m.Stamp().Era, Version: m.Version}
}

// originOf returns that of a user as it is set now. Before is in the order of the names.
func originOf(record clustermap.UserRecord, before []clustermap.UserRecord, now clustermap.Stamp) clustermap.UserOrigin {
	i, existed := slices.BinarySearchFunc(before, record.Name, func(r clustermap.UserRecord, name string) int { return strings.Compare(r.Name, name) })
	switch {
	case !existed:
		return clustermap.UserOrigin{Made: now, Changed: now}
	case slices.Equal(before[i].Rules, record.Rules):
		return before[i].UserOrigin
	}
	return clustermap.UserOrigin{Made: before[i].Made, Changed: now}
}
