package serve

import (
	"slices"
	"strings"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/command"
)

// usualQuestions has what scripts have lately lacked. Asking that first spares their later calls a stop of the log each.
// A wrong guess costs only time.
type usualQuestions map[command.Digest][]usualQuestion

// A usualQuestion's channel is its Name, followed by one of the command's arguments and a suffix unless argument is zero.
type usualQuestion struct {
	command.Question
	argument int
	suffix   string
}

const mostUsualScripts, mostUsualQuestions, mostUsualArguments = 256, 16, 64

// firstScript returns nil if the call has none whose digest is at hand.
func firstScript(c *call.Call) *command.Command {
	if !isCommand(c) {
		return nil
	}
	for i := range min(len(c.Commands), mostUsualArguments) {
		if cmd := &c.Commands[i]; cmd.Spec.Is(command.NamesScript) {
			return cmd
		}
	}
	return nil
}

func (u usualQuestions) of(c *call.Call) (questions []command.Question) {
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

// learn also keeps a channel as it is, once it has guessed for the script before. An argument may be in its name by chance.
func (u *usualQuestions) learn(c *call.Call, questions []command.Question) {
	script := firstScript(c)
	if script == nil {
		return
	}
	if *u == nil || len(*u) >= mostUsualScripts {
		*u = usualQuestions{}
	}
	known := (*u)[script.ScriptDigest()]
	for _, q := range questions[:min(len(questions), mostUsualQuestions)] {
		if q.Kind > command.AskSubscribers { // the others go to every node
			continue
		}
		usual := []usualQuestion{generalize(q, script.Args)}
		if len(known) > 0 {
			usual = append(usual, usualQuestion{Question: q})
		}
		for _, form := range usual {
			if !slices.Contains(known, form) {
				known = append(known, form)
			}
		}
	}
	(*u)[script.ScriptDigest()] = known[max(len(known)-mostUsualQuestions, 0):]
}

// generalize looks for the longest key or argument in a channel's name.
func generalize(q command.Question, args [][]byte) usualQuestion {
	const firstKey = 3
	usual, longest := usualQuestion{Question: q}, 0
	for i := firstKey; i < min(len(args), mostUsualArguments); i++ {
		if len(args[i]) <= longest || len(args[i]) > len(q.Name) {
			continue
		}
		if before, after, found := strings.Cut(q.Name, string(args[i])); found {
			usual.Name, usual.argument, usual.suffix, longest = before, i, after, len(args[i])
		}
	}
	return usual
}
