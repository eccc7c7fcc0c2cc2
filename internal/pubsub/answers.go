package pubsub

import (
	"cmp"
	"context"

	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// A Counter returns the number of subscribers of each topic.
type Counter func(context.Context, []Topic) ([]int64, error)

// Answer returns the neutral reply to each of some questions, which are all of one kind.
func (r *Relay) Answer(ctx context.Context, questions []command.Question, count Counter) (replies [][]byte, err error) {
	if len(questions) == 0 {
		return nil, nil
	}
	var messages []command.Message
	var topics []Topic
	for _, q := range questions {
		m := command.Message{Channel: q.Name, Sharded: q.Sharded}
		messages, topics = append(messages, m), append(topics, topicOf(m))
	}
	var counts []int64
	var names []string
	switch questions[0].Kind {
	case command.AskReach:
		counts = r.Reach(messages)
	case command.AskSubscribers:
		counts, err = count(ctx, topics)
	case command.AskPatterns:
		names, err = r.Names(ctx, Pattern, "*")
		counts = []int64{int64(len(names))}
	case command.AskChannels:
		for i := 0; i < len(topics) && err == nil; i++ {
			names, err = r.Names(ctx, topics[i].Kind, topics[i].Name)
			replies = append(replies, resp.AppendBulks(resp.AppendArray(nil, len(names)), names...))
		}
	}
	for _, count := range counts {
		replies = append(replies, resp.AppendInt(nil, count))
	}
	return replies, err
}

// Brief answers the questions of a script, for the whole cluster. With an error, or past command.MaxAnswerBytes, some are left out.
func (r *Relay) Brief(questions []command.Question) (answers command.Answers, failure error) {
	var reaches, counts []command.Question
	var batches [][]command.Question
	for i, q := range questions {
		switch q.Kind {
		case command.AskReach:
			reaches = append(reaches, q)
		case command.AskSubscribers:
			counts = append(counts, q)
		default:
			batches = append(batches, questions[i:i+1])
		}
	}
	ctx, cancel := context.WithTimeout(r.life, patience/2)
	defer cancel()
	for _, batch := range append(batches, counts, reaches) {
		replies, err := r.Answer(ctx, batch, r.Counts)
		for i := 0; i < len(replies) && err == nil; i++ {
			answers = answers.Append(batch[i], replies[i])
		}
		if failure = cmp.Or(failure, err); len(answers) > command.MaxAnswerBytes {
			break
		}
	}
	return answers, failure
}
