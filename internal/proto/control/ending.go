package control

// EndReason says why an epoch ends. It is for the operator, and decides nothing.
type EndReason uint8

// A leader gives the first three reasons, and the controllers find the others.
const (
	// HandedOver is a handover that the controllers asked for.
	HandedOver EndReason = iota
	Unfit
	Backlogged
	Unheard
	DiskHung
	Restarted
	CandidateFailed
	CannotCopy
	Restoring
	Recovering
	Unwitnessed
	Replaced
)

func (r EndReason) String() string {
	return map[EndReason]string{
		HandedOver:      "it was asked to hand over",
		Unfit:           "its copy is damaged, or has stopped at an entry that panics",
		Backlogged:      "it had much left to apply, and a backup could serve sooner",
		Unheard:         "its backups stopped hearing from it",
		DiskHung:        "a read or sync of its disk has hung",
		Restarted:       "its process was restarted",
		CandidateFailed: "it was chosen to lead, and could not bring a backup level in time",
		CannotCopy:      "it is leaving, and cannot reach the node that is to replace it",
		Restoring:       "the cluster is being closed for a restore, or to become a standby",
		Replaced:        "the cluster's standby has been promoted",
		Recovering:      "an operator ran `tallow recover`",
		Unwitnessed:     "the controllers have all restarted, and hear too few of its backups to trust their map",
	}[r]
}
