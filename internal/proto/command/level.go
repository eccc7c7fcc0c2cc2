package command

import (
	"fmt"
	"slices"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/requestid"
)

// Every release has the commands of level0.
const level0 clustermap.Level = 0

// TooNewFor returns the refusal of a call whose Level is above that of its partition.
func (c *Call) TooNewFor(level clustermap.Level) Error {
	if _, origin := requestid.CutOrigin(c.RequestID); origin != nil { // as an older node says
		return Error("ERR " + requestid.ErrMalformed.Error())
	}
	newest := "'" + strictSpec.Name + "'"
	if i := slices.IndexFunc(c.Commands, func(cmd Command) bool { return cmd.Spec.Level == c.Level }); i >= 0 {
		newest = "'" + c.Commands[i].Spec.Name + "'"
	} else if c.IDWatch != 0 {
		newest = "'" + ifWatchedSpec.Name + "'"
	} else if requestid.IsKept(c.RequestID) {
		newest = "a kept request ID"
	} else if slices.ContainsFunc(c.Commands, func(cmd Command) bool { return cmd.Spec.Is(RunsScript) && cmd.ScriptSeed() != 0 }) {
		newest = "a script's seed"
	} else if c.StepHeader != nil {
		newest = "a block across slots"
	} else if c.RequestID != nil && !c.Commands[0].HasKey {
		newest = "ONCE around '" + c.Commands[0].Spec.Name + "'"
	}
	return tooNew(newest, c.Level, level)
}

// TooNewFor is [Call.TooNewFor] for a command that is in no call.
func (s *Spec) TooNewFor(level clustermap.Level) Error { return tooNew("'"+s.Name+"'", s.Level, level) }

func tooNew(what string, needed, level clustermap.Level) Error {
	return Error(fmt.Sprintf("ERR %s needs feature level %d, and the cluster is at %d until every node and controller is upgraded; nothing was run",
		what, needed, level))
}
