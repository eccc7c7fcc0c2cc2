package command

import "strings"

// subcommandArities is for the commands whose key follows a subcommand.
var subcommandArities = map[string]map[string]int{
	"memory": {"usage": -3},
	"xgroup": {"create": -5, "setid": -5, "destroy": 4, "createconsumer": 5, "delconsumer": 5},
	"xinfo":  {"stream": -3, "groups": 3, "consumers": 4},
}

// Subcommand returns that of such a command, in lower case, and "" for any other.
func (s *Spec) Subcommand(args [][]byte) (name string, failure Error) {
	arities := subcommandArities[s.Name]
	if arities == nil {
		return "", ""
	}
	name = strings.ToLower(string(args[1][:min(len(args[1]), maxNameBytes)]))
	switch arity, known := arities[name]; {
	case !known:
		return "", Error("ERR unknown subcommand " + Quote(args[1]) + ". Try " + strings.ToUpper(s.Name) + " HELP.")
	case !fitsArity(len(args), arity):
		return "", WrongArity(s.Name + "|" + name)
	}
	return name, ""
}

// usage answers HELP. It is an error, since a command without a key has no partition to reply.
func (s *Spec) usage() Error { return Error("ERR usage: " + strings.ToUpper(s.Name) + " " + s.Syntax) }

func (c *Command) checkSubcommand() error {
	_, failure := c.Spec.Subcommand(c.Args)
	switch {
	case failure == "":
		return nil
	case !IsWord(c.Args[1], "help"):
		return failure
	case len(c.Args) > 2:
		return WrongArity(c.Spec.Name + "|help")
	}
	return c.Spec.usage()
}
