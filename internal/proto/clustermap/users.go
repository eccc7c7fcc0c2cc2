package clustermap

import "lanternfall.example/tallow/internal/base/wire"

// Users are those who may log in at any node or gateway. They are zero below Level4.
type Users struct {
	// Changed is the map version that last changed them. It names them only within the map's era.
	Changed Version `cbor:"1,keyasint,omitempty"`
	// Table has each user's name, number of rules and rules. Only package acl knows what the rules mean.
	Table []byte `cbor:"2,keyasint,omitempty"`
	// OwnPassword says that the default user no longer follows each node's TALLOW_PASSWORD.
	OwnPassword bool `cbor:"3,keyasint,omitempty"`
	// Origins has one for each user of Table, or is empty. The controllers set it, from Level5 on.
	Origins []UserOrigin `cbor:"4,keyasint,omitempty"`
}

// A UserOrigin names the maps in which a user was made and last changed. Either is zero if that was below Level5.
type UserOrigin struct {
	// Made tells a user from an earlier one of the same name.
	Made    Stamp `cbor:"1,keyasint,omitzero"`
	Changed Stamp `cbor:"2,keyasint,omitzero"`
}

// A UserRecord is all that the map has of one user.
type UserRecord struct {
	Name  string
	Rules []string
	UserOrigin
}

// Records returns the users in the order in which they were added.
func (u *Users) Records() (records []UserRecord, err error) {
	in := wire.NewReader(u.Table)
	for in.Len() > 0 {
		record := UserRecord{Name: string(in.Bytes()), Rules: make([]string, in.Count())}
		for i := range record.Rules {
			record.Rules[i] = string(in.Bytes())
		}
		if i := len(records); i < len(u.Origins) {
			record.UserOrigin = u.Origins[i]
		}
		records = append(records, record)
	}
	return records, in.Err()
}

// Add appends a user to a value that has not been handed out.
func (u *Users) Add(record UserRecord) {
	u.Table = wire.AppendUint(wire.AppendBytes(u.Table, record.Name), uint64(len(record.Rules)))
	for _, rule := range record.Rules {
		u.Table = wire.AppendBytes(u.Table, rule)
	}
	u.Origins = append(u.Origins, record.UserOrigin)
}
