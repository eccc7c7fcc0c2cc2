package engine

import (
	"lanternfall.example/tallow/internal/data/changes"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/command"
)

const errMarkOutOfReach command.Error = "ERR a copy at this version might not be able to follow the key to this mark"

// markLeadMilliseconds is longer than an entry takes to commit.
const markLeadMilliseconds = 10_000

// isMarkInReach reports whether the changes from a mark's cursor to its place in the log will be known. See serve/marks.go.
func isMarkInReach(c *call.Call, p *values.Partition, now int64) bool {
	mark := &c.Commands[0]
	cursor, err := changes.ParseCursor(mark.Args[2], mark.Args[3])
	summary, _ := p.Summarize(mark.Key)
	lock := p.Blocks().LockOn(mark.Key)
	mayExpire := summary.ExpiresAt != 0 && summary.ExpiresAt < now+markLeadMilliseconds
	return err == nil && !c.MayMeetNewValue && !mayExpire && (lock == nil || lock.IsOpen) && p.HasChangesSince(mark.Key, cursor.Version)
}
