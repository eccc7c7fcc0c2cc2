package command

import (
	"slices"
	"strings"
)

// A Question is something about the cluster's subscribers that a command needs to know.
type Question struct {
	Kind    QuestionKind
	Sharded bool
	// Name is a channel's, or the pattern of AskChannels.
	Name string
}

// QuestionKind is logged, so its values are fixed.
type QuestionKind uint8

const (
	// AskReach is for how many subscribers a message would find, by its channel or by a pattern.
	AskReach QuestionKind = iota
	// AskSubscribers is for how many a channel has.
	AskSubscribers
	// AskChannels is for the names of those that have any.
	AskChannels
	// AskPatterns is for the number of patterns that have any.
	AskPatterns
)

// DescribesSubscriptions reports whether the command is PUBSUB.
func (s *Spec) DescribesSubscriptions() bool { return s.Opcode == pubSubOpcode }

// RunsInBlocks reports whether a payload may have the command. PUBSUB has an opcode only for scripts and their permissions.
func (s *Spec) RunsInBlocks() bool { return s.Opcode != 0 && !s.DescribesSubscriptions() }

// QuestionsOf returns what PUBSUB asks. With pairs, its reply has each question's name and answer. Otherwise it is the only answer.
func QuestionsOf(args [][]byte) (questions []Question, pairs bool, failure Error) {
	if slices.ContainsFunc(args, func(arg []byte) bool { return len(arg) > MaxChannelBytes }) {
		return nil, false, ErrChannelTooLong
	}
	switch subcommand, sharded := strings.CutPrefix(strings.ToLower(string(args[1])), "shard"); {
	case subcommand == "numsub":
		for _, name := range args[2:] {
			questions = append(questions, Question{AskSubscribers, sharded, string(name)})
		}
		return questions, true, ""
	case subcommand == "channels" && len(args) == 2:
		return []Question{{AskChannels, sharded, "*"}}, false, ""
	case subcommand == "channels" && len(args) == 3:
		return []Question{{AskChannels, sharded, string(args[2])}}, false, ""
	case subcommand == "numpat" && len(args) == 2 && !sharded:
		return []Question{{Kind: AskPatterns}}, false, ""
	}
	return nil, false, BadSubcommand(args, "CHANNELS, NUMSUB, NUMPAT, SHARDCHANNELS and SHARDNUMSUB")
}
