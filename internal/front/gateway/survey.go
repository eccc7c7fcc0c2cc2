package gateway

import (
	"context"
	"math/rand/v2"

	"github.com/fxamacker/cbor/v2"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/survey"
)

// survey is a survey.Cluster.
func (g *gateway) survey(ctx context.Context, question survey.Question) (report survey.Report, err error) {
	if err := g.askNode(ctx, question, &report); err != nil {
		g.pickSurveyor()
		return survey.Report{}, asReply(err)
	}
	return report, nil
}

func (g *gateway) askNode(ctx context.Context, question survey.Question, report *survey.Report) error {
	encoded, err := cbor.Marshal(question)
	if err != nil {
		return err
	}
	reply, err := g.model.Survey(ctx, clustermap.Slot(g.surveySlot.Load()), encoded)
	if err != nil {
		return err
	}
	if encoded, err = reply.Bytes(); err != nil {
		return err
	}
	return cbor.Unmarshal(encoded, report)
}

// pickSurveyor chooses the slot whose primary conducts the surveys until one fails, so that they take one connection.
func (g *gateway) pickSurveyor() { g.surveySlot.Store(rand.Uint32N(clustermap.SlotCount)) }
