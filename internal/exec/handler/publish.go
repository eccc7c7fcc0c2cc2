package handler

import (
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

func init() { bind(handlers{"publish": publish, "spublish": publish, "pubsub": describeSubscriptions}) }

// publish serves blocks and scripts. It replies with the count in its entry.
func publish(c *run) {
	const messageBytes = 256
	c.Tx.Charge(int64(messageBytes + len(c.args[1]) + len(c.args[2])))
	message, err := command.MessageOf(c.spec, c.args, c.Tx.Clone)
	if !c.require(err == nil, command.ErrChannelTooLong) {
		return
	}
	c.Tx.Messages = append(c.Tx.Messages, message)
	if c.InScript && !c.isUnheeded && c.Level() >= sinceScriptsCountReach {
		c.answer(command.Question{Kind: command.AskReach, Sharded: message.Sharded, Name: message.Channel})
	} else {
		c.count(int(c.subscribers))
	}
}

// describeSubscriptions serves only scripts.
func describeSubscriptions(c *run) {
	const questionBytes = 128
	for _, arg := range c.args {
		c.Tx.Charge(int64(questionBytes + len(arg)))
	}
	questions, pairs, failure := command.QuestionsOf(c.args)
	if !c.require(failure == "", failure) {
		return
	}
	if pairs {
		c.Array(2 * len(questions))
	}
	for _, q := range questions {
		if c.Tx.Step(1); pairs {
			c.text(q.Name)
		}
		c.answer(q)
	}
}

// SetInputs gives the call's scripts their answers.
func (s *Scope) SetInputs(b *command.ScriptInputs) {
	s.answers, s.Unanswered = nil, nil
	if b != nil {
		s.answers = map[command.Question][]byte{}
		for q, reply := range b.Answers.All() {
			s.Tx.Step(1)
			s.answers[q] = reply
		}
	}
}

// answer guesses that there are no subscribers, if the call's inputs do not say. The run goes on, to find its other questions too.
func (c *run) answer(q command.Question) {
	reply := c.answers[q]
	if reply == nil {
		if reply = resp.AppendInt(nil, 0); q.Kind == command.AskChannels {
			reply = resp.AppendArray(nil, 0)
		}
		if c.answers == nil {
			c.answers = map[command.Question][]byte{}
		}
		c.answers[q], c.Unanswered = reply, append(c.Unanswered, q)
	}
	c.Stored(reply)
}
