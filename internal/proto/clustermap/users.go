package clustermap

// Users are those who may log in at any node or gateway. They are zero below Level4.
type Users struct {
	// Changed is the map version that last changed them.
	Changed Version `cbor:"1,keyasint,omitempty"`
	// Table is encoded by package acl. The controllers only keep it.
	Table []byte `cbor:"2,keyasint,omitempty"`
	// OwnPassword says that the default user no longer follows each node's TALLOW_PASSWORD.
	OwnPassword bool `cbor:"3,keyasint,omitempty"`
}
