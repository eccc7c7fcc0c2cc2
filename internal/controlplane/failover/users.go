package failover

import (
	"bytes"
	"errors"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// Refusals of an order that sets the users.
var (
	ErrUsersChanged   = errors.New("the users have changed meanwhile")
	errUsersNeedLevel = errors.New("users need feature level 4; upgrade every controller and node first")
	errUsersNeedInit  = errors.New("users can be set only after `tallow init`")
)

// CheckUsersAllowed says why a cluster cannot keep users yet, if it cannot.
func CheckUsersAllowed(level clustermap.Level, created bool) error {
	switch {
	case !created:
		return errUsersNeedInit
	case level < clustermap.Level4:
		return errUsersNeedLevel
	}
	return nil
}

func (e *edit) setUsers(users clustermap.Users) error {
	if err := CheckUsersAllowed(e.Map.Level, e.Map.Created()); err != nil {
		return err
	}
	if users.Changed != e.Map.Users.Changed {
		return ErrUsersChanged
	}
	if !bytes.Equal(users.Table, e.Map.Users.Table) {
		m := e.changeMap()
		users.Changed = m.Version
		m.Users = users
	}
	return nil
}
