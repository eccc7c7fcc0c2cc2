package serve

import (
	"slices"
	"strings"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/command"
)

// predictions has the questions about subscribers that each script has lately lacked answers to. Asking those before its
// next calls are logged spares each a second run. A wrong prediction costs only time, since a script uses an answer only
// for the very question that it asks.
type predictions map[command.Digest][]prediction

// A prediction's channel is its Name, followed by one of the command's arguments and a suffix unless argument is zero.
type prediction struct {
	command.Question
	argument int
	suffix   string
}

const mostPredictedScripts, mostPredictions, mostArgumentsSearched = 256, 16, 64

// firstScript returns nil if the call has none whose digest is at hand.
func firstScript(c *call.Call) *command.Command {
	if !isCommand(c) {
		return nil
	}
	for i := range min(len(c.Commands), mostArgumentsSearched) {
		if cmd := &c.Commands[i]; cmd.Spec.Is(command.NamesScript) {
			return cmd
		}
	}
	return nil
}

func (u predictions) of(c *call.Call) (questions []command.Question) {
	script := firstScript(c)
	if script == nil {
		return nil
	}
	for _, q := range u[script.ScriptDigest()] {
		if q.argument != 0 {
			if q.argument >= len(script.Args) || len(q.Name)+len(script.Args[q.argument])+len(q.suffix) > command.MaxChannelBytes {
				continue
			}
			q.Name += string(script.Args[q.argument]) + q.suffix
		}
		questions = append(questions, q.Question)
	}
	return questions
}

// learn records the questions that a call has lacked answers to. From the second time on it also records each channel
// literally, since an argument may have been part of the name only by chance.
func (u *predictions) learn(c *call.Call, questions []command.Question) {
	script := firstScript(c)
	if script == nil {
		return
	}
	if *u == nil || len(*u) >= mostPredictedScripts {
		*u = predictions{}
	}
	known := (*u)[script.ScriptDigest()]
	for _, q := range questions[:min(len(questions), mostPredictions)] {
		if q.Kind > command.AskSubscribers { // the others go to every node
			continue
		}
		usual := []prediction{generalize(q, script.Args)}
		if len(known) > 0 {
			usual = append(usual, prediction{Question: q})
		}
		for _, form := range usual {
			if !slices.Contains(known, form) {
				known = append(known, form)
			}
		}
	}
	(*u)[script.ScriptDigest()] = known[max(len(known)-mostPredictions, 0):]
}

// generalize looks for the longest key or argument in a channel's name.
func generalize(q command.Question, args [][]byte) prediction {
	const firstKey = 3
	usual, longest := prediction{Question: q}, 0
	for i := firstKey; i < min(len(args), mostArgumentsSearched); i++ {
		if len(args[i]) <= longest || len(args[i]) > len(q.Name) {
			continue
		}
		if before, after, found := strings.Cut(q.Name, string(args[i])); found {
			usual.Name, usual.argument, usual.suffix, longest = before, i, after, len(args[i])
		}
	}
	return usual
}
