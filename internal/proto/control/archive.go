package control

import "time"

// WorryingArchiveLag is more than a failover costs an archive.
const WorryingArchiveLag = 10 * time.Second

// ArchiveReport is what `tallow archive` tells every node about itself, and the nodes pass on.
type ArchiveReport struct {
	ID uint64 `json:"id,string"`
	// Location is its folder or bucket.
	Location string `json:"location"`
	// Lag is the age of the newest instant that can be restored. Until there is one, it is the age of the command.
	Lag time.Duration `json:"lag_ns"`
	// Restorable is zero until there is such an instant.
	Restorable Period `json:"restorable"`
	// Gaps counts the periods without one that the archive has ever had.
	Gaps    int64  `json:"gaps"`
	LastGap Period `json:"last_gap"`
}

// A Period is two times in Unix milliseconds.
type Period struct {
	From int64 `json:"from_ms"`
	To   int64 `json:"to_ms"`
}

func (p Period) String() string { return FormatInstant(p.From) + " to " + FormatInstant(p.To) }

// FormatInstant writes Unix milliseconds as `tallow restore --until` takes them.
func FormatInstant(unixMilli int64) string {
	return time.UnixMilli(unixMilli).UTC().Format("2006-01-02T15:04:05.000Z")
}
