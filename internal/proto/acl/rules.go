package acl

import (
	"bytes"
	"slices"
	"strings"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

// This file reads and writes the rules of a selector. The errors end a sentence, in Valkey's words.
const (
	errSyntax         command.Error = "Syntax error"
	errUnknownCommand command.Error = "Unknown command or category name in ACL"
	errNestedWord     command.Error = "Allowing first-arg of a subcommand is not supported"
)

func errPatternAfterAll(kind string) error {
	return command.Error("Adding a pattern after the * pattern (or the 'all" + kind + "' flag) is not valid and does not have any effect. " +
		"Try 'reset" + kind + "' to start with an empty list of " + map[string]string{"keys": "patterns", "channels": "channels"}[kind])
}

func hasSpace(text string) bool { return strings.ContainsAny(text, " \t\n\v\f\r\x00") }

var accessPrefixes = map[string]command.Access{
	"": command.FullAccess, "%RW": command.FullAccess, "%WR": command.FullAccess, "%R": command.ReadAccess, "%W": command.WriteAccess,
}

func (s *selector) apply(rule string) error {
	switch word := strings.ToLower(rule); {
	case word == "allkeys", word == "~*", word == "resetkeys":
		s.allKeys, s.keys = word != "resetkeys", nil
	case word == "allchannels", word == "&*", word == "resetchannels":
		s.allChannels, s.channels = word != "resetchannels", nil
	case word == "allcommands", word == "+@all":
		s.setAllCommands(true)
	case word == "nocommands", word == "-@all":
		s.setAllCommands(false)
	case word == "alldbs":
	case rule == "":
		return errSyntax
	case rule[0] == '~', rule[0] == '%':
		return s.addKeys(rule)
	case rule[0] == '&':
		return s.addChannels([]byte(rule[1:]))
	case rule[0] == '+', rule[0] == '-':
		return s.applyCommandRule(word)
	default:
		return errSyntax
	}
	return nil
}

func (s *selector) setAllCommands(allowed bool) {
	s.fromAll, s.commandRules = allowed, nil
	for _, spec := range Commands() {
		s.setCommand(spec, allowed)
	}
}

func (s *selector) addKeys(rule string) error {
	prefix, pattern, _ := strings.Cut(rule, "~")
	grants := accessPrefixes[strings.ToUpper(prefix)]
	switch i := slices.IndexFunc(s.keys, func(p keyPattern) bool { return string(p.glob) == pattern }); {
	case s.allKeys:
		return errPatternAfterAll("keys")
	case grants == 0 || hasSpace(pattern):
		return errSyntax
	case i >= 0:
		s.keys[i].grants |= grants
	default:
		s.keys = append(s.keys, keyPattern{[]byte(pattern), grants})
	}
	return nil
}

func (s *selector) addChannels(pattern []byte) error {
	if s.allChannels {
		return errPatternAfterAll("channels")
	}
	if hasSpace(string(pattern)) {
		return errSyntax
	}
	if !slices.ContainsFunc(s.channels, func(known []byte) bool { return bytes.Equal(known, pattern) }) {
		s.channels = append(s.channels, pattern)
	}
	return nil
}

// applyCommandRule takes the names of commands that Tallow lacks, so that rules written for Valkey carry over.
func (s *selector) applyCommandRule(rule string) error {
	allowed, subject := rule[0] == '+', rule[1:]
	name, word, hasWord := strings.Cut(subject, "|")
	category, isCategory := strings.CutPrefix(subject, "@")
	switch spec := command.Lookup([]byte(name)); {
	case hasSpace(subject):
		return errUnknownCommand
	case isCategory && slices.Contains(command.Categories, category):
		s.setCategory(category, allowed)
	case command.IsLeftOut(name):
	case spec == nil:
		return errUnknownCommand
	case spec.Level > clustermap.Level5 && !isAboutFunctions(spec):
		// Gateways of release 0.4 serve at level 6 too, and take a user whose rules they can't read for one without rights.
		if hasOwnRules(spec) || !allowed {
			return command.Error("a rule can't name '" + name + "'; use its category, or the commands that it serves")
		}
		return nil // the rule would change nothing
	case !hasOwnRules(spec):
		if !allowed {
			return command.Error("'" + name + "' is allowed or refused with the commands that it serves")
		}
	case !hasWord:
		s.setCommand(spec, allowed)
	default:
		if err := checkWord(spec, word, allowed); err != nil {
			return err
		}
		s.setException(spec, word, allowed)
	}
	isOverruled := func(earlier string) bool {
		return earlier[1:] == subject || strings.HasPrefix(earlier[1:], subject+"|")
	}
	s.commandRules = append(slices.DeleteFunc(s.commandRules, isOverruled), rule)
	return nil
}

// isAboutFunctions reports whether a command is FUNCTION or one of the FCALLs. Release 0.4 lacks them, but takes any rule that names them.
func isAboutFunctions(spec *command.Spec) bool {
	return spec.CallsFunction() || spec == functionSpec
}

var functionSpec = Named("function").Spec

// withoutVoidRules returns stored rules but for those that name no subcommand of FUNCTION, or no possible function.
// Releases up to 0.5 took them.
func withoutVoidRules(rules []string) (kept []string) {
	for _, rule := range rules {
		if inner, isSelector := strings.CutPrefix(rule, "("); isSelector {
			kept = append(kept, "("+strings.Join(withoutVoidRules(splitSelector(strings.TrimSuffix(inner, ")"))), " ")+")")
			continue
		}
		name, word, hasWord := strings.Cut(strings.TrimLeft(rule, "+-"), "|")
		if spec := command.Lookup([]byte(name)); !hasWord || spec == nil || !isAboutFunctions(spec) || checkWord(spec, word, rule[0] == '+') == nil {
			kept = append(kept, rule)
		}
	}
	return kept
}

// checkWord admits a subcommand, a function's name, and the first argument of any other command in a rule that allows it.
func checkWord(spec *command.Spec, word string, allowed bool) error {
	subcommands := spec.Subcommands()
	switch first, _, isNested := strings.Cut(word, "|"); {
	case isNested && slices.Contains(subcommands, first):
		return errNestedWord
	case word == "" || len(word) > maxWordBytes:
		return errSyntax
	case slices.Contains(subcommands, word), (allowed || spec.CallsFunction()) && len(subcommands) == 0 && !isNested:
		return nil
	}
	return errUnknownCommand
}

func (s *selector) describeCommands() []string {
	base := "-@all"
	if s.fromAll {
		base = "+@all"
	}
	return append([]string{base}, s.commandRules...)
}

func (s *selector) describeKeys() (rules []string) {
	if s.allKeys {
		return []string{"~*"}
	}
	for _, p := range s.keys {
		prefix := [...]string{command.ReadAccess: "%R", command.WriteAccess: "%W", command.FullAccess: ""}[p.grants]
		if prefix == "" && string(p.glob) == "*" && len(s.keys) > 1 { // "~*" could not be read back beside others
			prefix = "%RW"
		}
		rules = append(rules, prefix+"~"+string(p.glob))
	}
	return rules
}

func (s *selector) describeChannels() (rules []string) {
	if s.allChannels {
		return []string{"&*"}
	}
	for _, pattern := range s.channels {
		rules = append(rules, "&"+string(pattern))
	}
	return rules
}

// rules returns those that make an empty selector like s.
func (s *selector) rules() []string {
	rules := s.describeKeys()
	if !s.allChannels {
		rules = append(rules, "resetchannels")
	}
	return slices.Concat(rules, s.describeChannels(), []string{"alldbs"}, s.describeCommands())
}
