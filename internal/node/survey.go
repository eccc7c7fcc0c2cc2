package node

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/survey"
	"lanternfall.example/tallow/internal/repl/peer"
)

const (
	// concurrentSurveys bounds the sockets and memory of those that one node conducts.
	concurrentSurveys = 2
	// A node that has missed a change of the slow log's settings has it from so many others, at its start and then at intervals.
	settingsSources  = 2
	settingsInterval = time.Minute
)

// answerSurvey gives this node's own report. Only Data and Events need the core.
func (n *Node) answerSurvey(question survey.Question) survey.Report {
	report := n.slowLog.Answer(question)
	report.Events = n.eventsReport(question.Events)
	if question.Traffic {
		report.Traffic, report.Gateways = n.server.Recorder().Traffic(), n.server.Gateways()
	}
	if question.Data {
		report.Data = n.Figures().Data()
		if m := n.Map(); m != nil {
			report.Data.IDRetention = m.IDRetention.Milliseconds()
		}
	}
	return report
}

// surveyCluster is a survey.Cluster.
func (n *Node) surveyCluster(ctx context.Context, question survey.Question) (_ survey.Report, err error) {
	if question.Events != nil && question.Events.Notify != nil {
		if question.Events, err = n.setNotify(ctx, *question.Events.Notify); err != nil {
			return survey.Report{}, err
		}
	}
	if err := n.surveys.Acquire(ctx, 1); err != nil {
		return survey.Report{}, err
	}
	defer n.surveys.Release(1)
	own, others := n.answerSurvey(question), n.othersToSurvey()
	reports := survey.AskAll(ctx, others, question, n.dialSurvey)
	sum := survey.Sum(question, append([]*survey.Report{&own}, reports...))
	if question.Events != nil { // no map that the nodes have heard may be as new
		sum.Events.Revision = max(sum.Events.Revision, question.Events.Revision)
	}
	for i, report := range reports {
		if report == nil {
			sum.Silent = append(sum.Silent, others[i].Name)
		}
	}
	n.slowLog.Answer(survey.Question{Settings: sum.Settings})
	return sum, nil
}

func (n *Node) othersToSurvey() []*clustermap.Node {
	return slices.DeleteFunc(slices.Clone(n.Map().Nodes), func(other *clustermap.Node) bool { return other.ID == n.self.Node || !survey.CanAnswer(other) })
}

func (n *Node) dialSurvey(ctx context.Context, other *clustermap.Node) (*peer.Conn, error) {
	return n.dial(ctx, other.Member(), survey.Purpose)
}

func (n *Node) followSlowLogSettings(ctx context.Context) {
	for ctx.Err() == nil {
		others := n.othersToSurvey()
		rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
		pause := settingsInterval / 10 // unless one answers
		for _, report := range survey.AskAll(ctx, others[:min(len(others), settingsSources)], survey.Question{}, n.dialSurvey) {
			if report != nil {
				n.slowLog.Answer(survey.Question{Settings: report.Settings})
				pause = settingsInterval
			}
		}
		select {
		case <-ctx.Done():
		case <-time.After(pause):
		}
	}
}
