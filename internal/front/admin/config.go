package admin

import (
	"context"
	"slices"
	"strings"
	"time"

	"lanternfall.example/tallow/internal/front/session"
	"lanternfall.example/tallow/internal/front/slowlog"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/survey"
)

// notifyPatience outlasts a failover.
const notifyPatience, notifyPause = 3 * time.Second, 5 * time.Millisecond

// Config answers a CONFIG GET or SET that the session has left.
func (c Commands) Config(args [][]byte) Work {
	sets, words := command.IsWord(args[1], "set"), session.Words(args[2:])
	return func(ctx context.Context) ([]byte, error) {
		if sets {
			return resp.AppendOK(nil), c.configure(ctx, words)
		}
		report, err := c.ask(ctx, survey.Question{})
		return session.AppendSettings(nil, words, session.ClusterSettings(report)), err
	}
}

// configure changes nothing if any value is bad.
func (c Commands) configure(ctx context.Context, pairs []string) error {
	var notify *clustermap.Notify
	var others []string
	for pair := range slices.Chunk(pairs, 2) {
		if !strings.EqualFold(pair[0], session.NotifySetting) {
			others = append(others, pair...)
			continue
		}
		parsed, err := clustermap.ParseNotify(pair[1])
		if err != nil {
			return command.Error("ERR CONFIG SET failed (possibly related to argument '" + session.NotifySetting + "') - " + err.Error())
		}
		notify = &parsed
	}
	if others != nil {
		if err := slowlog.Configure(ctx, c.ask, others); err != nil {
			return err
		}
	}
	if notify == nil {
		return nil
	}
	return c.setNotify(ctx, notify)
}

// setNotify returns once every partition has the setting, so that the client's next write is told of.
func (c Commands) setNotify(ctx context.Context, notify *clustermap.Notify) error {
	report, err := c.ask(ctx, survey.Question{Events: &survey.EventsQuestion{Notify: notify}})
	if err == nil && report.Events.Partitions == 0 { // a node of release 0.4 ignores the question
		return command.Error("ERR notifications need feature level 6; finish the upgrade first")
	} else if err != nil {
		return err
	}
	question, deadline := survey.Question{Events: &survey.EventsQuestion{Revision: report.Events.Revision}}, time.Now().Add(notifyPatience)
	for pause := notifyPause; err != nil || report.Events.Unready() > 0; pause *= 2 {
		if time.Now().After(deadline) || ctx.Err() != nil {
			return command.Error("UNKNOWN the setting is stored, but some partitions do not answer, and may not have it yet")
		}
		time.Sleep(min(pause, notifyPatience/10))
		report, err = c.ask(ctx, question)
	}
	return nil
}
