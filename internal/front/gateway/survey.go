package gateway

import (
	"context"

	"github.com/fxamacker/cbor/v2"

	"lanternfall.example/tallow/internal/proto/survey"
)

// survey is a survey.Cluster.
func (g *gateway) survey(ctx context.Context, question survey.Question) (report survey.Report, err error) {
	if err := g.askNode(ctx, question, &report); err != nil {
		return survey.Report{}, asReply(err)
	}
	return report, nil
}

func (g *gateway) askNode(ctx context.Context, question survey.Question, report *survey.Report) error {
	encoded, err := cbor.Marshal(question)
	if err != nil {
		return err
	}
	reply, err := g.model.Survey(ctx, encoded)
	if err != nil {
		return err
	}
	if encoded, err = reply.Bytes(); err != nil {
		return err
	}
	return cbor.Unmarshal(encoded, report)
}
