package main

import (
	"fmt"
	"os"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/alecthomas/kong"
)

const (
	variablePrefix = "TALLOW_"
	// testPrefix starts the variables that steer the project's tests, whose processes may inherit them.
	testPrefix = "TALLOW_TEST_"
	// typedTag marks a switch that destroys data, waives a check, or undoes a command. A variable
	// that was left in the environment must not make such a choice.
	typedTag = "typed"
	// securityGroup holds the flags that turn a guard on. An empty one would leave it off.
	securityGroup = "Security"
)

// kubernetesVariable matches what Kubernetes sets in every pod for a service called tallow or tallow-something.
var kubernetesVariable = regexp.MustCompile(
	`^TALLOW(_\w+)?_(SERVICE_HOST=|SERVICE_PORT(_\w+)?=|PORT=(tcp|udp|sctp)://|PORT_\d+_(TCP|UDP|SCTP)(_PROTO|_PORT|_ADDR)?=)`)

func newParser(line *commandLine) *kong.Kong {
	return kong.Must(line, append(plainTypes(),
		kong.Name("tallow"),
		kong.Description("A partitioned, replicated store that speaks the Redis protocol. Start with `tallow dev`."),
		kong.DefaultEnvars("TALLOW"),
		kong.ValueFormatter(describeValue),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true}),
	)...)
}

// parse reads the arguments and the environment, and refuses whatever would otherwise be ignored or misread.
func parse(parser *kong.Kong, arguments []string) (*kong.Context, error) {
	if err := dropKubernetesVariables(); err != nil {
		return nil, err
	}
	command, err := parser.Parse(arguments)
	if err != nil {
		return nil, err
	}
	if err := checkVariableNames(parser.Model); err != nil {
		return nil, err
	}
	for _, flag := range command.Flags() {
		if err := checkFlag(flag, timesTyped(command, flag)); err != nil {
			return nil, err
		}
	}
	return command, nil
}

// dropKubernetesVariables keeps them from passing for settings, as TALLOW_PORT=tcp://10.0.0.1:6379 would.
func dropKubernetesVariables() error {
	for _, variable := range os.Environ() {
		if !kubernetesVariable.MatchString(variable) {
			continue
		}
		name, _, _ := strings.Cut(variable, "=")
		if err := os.Unsetenv(name); err != nil {
			return err
		}
	}
	return nil
}

// checkVariableNames refuses a variable that no command reads, since a misspelt one would leave
// its setting off. One environment serves all commands, so another command's variable is fine.
func checkVariableNames(model *kong.Application) error {
	known := variablesOf(model.Node)
	for _, variable := range os.Environ() {
		name, _, _ := strings.Cut(variable, "=")
		if slices.Contains(known, name) || strings.HasPrefix(name, testPrefix) {
			continue
		}
		if i := slices.IndexFunc(known, func(k string) bool { return letters(k) == letters(name) }); i >= 0 {
			return fmt.Errorf("no command reads the variable %q; spell it %s", name, known[i])
		}
		if strings.HasPrefix(name, variablePrefix) {
			return fmt.Errorf("no command reads the variable %q; unset it, or see --help for the names", name)
		}
	}
	return nil
}

func variablesOf(command *kong.Node) (names []string) {
	for _, flag := range command.Flags {
		names = append(names, flag.Envs...)
	}
	for _, child := range command.Children {
		names = append(names, variablesOf(child)...)
	}
	return names
}

// letters reduces a name to what survives a wrong case, a wrong separator and a byte-order mark.
func letters(name string) string {
	return strings.Map(func(r rune) rune {
		if !unicode.IsLetter(r) && !unicode.IsDigit(r) {
			return -1
		}
		return unicode.ToUpper(r)
	}, name)
}

func timesTyped(command *kong.Context, flag *kong.Flag) (times int) {
	for _, step := range command.Path {
		if step.Flag == flag {
			times++
		}
	}
	return times
}

// checkFlag applies the rules that hold for every flag, which was on the command line that many times.
func checkFlag(flag *kong.Flag, times int) error {
	value := reflect.Indirect(flag.Target)
	isText := flag.Set && value.Kind() == reflect.String
	empty := isText && value.Len() == 0
	guards := flag.Group != nil && flag.Group.Key == securityGroup
	switch {
	case times > 1 && value.Kind() != reflect.Slice:
		return fmt.Errorf("--%s is given %d times, and takes one value", flag.Name, times)
	case times == 0 && flag.Tag.Has(typedTag) && isChosen(value):
		return fmt.Errorf("%s is set, but that choice counts only on the command line; unset it, and give --%s if you mean it", flag.Envs[0], flag.Name)
	case empty && flag.Required:
		return fmt.Errorf("--%s (%s) is empty", flag.Name, flag.Envs[0])
	case empty && guards:
		return fmt.Errorf("--%s (%s) is empty; give it a value, or leave it out to go without", flag.Name, flag.Envs[0])
	case isText && guards && strings.TrimSpace(value.String()) != value.String():
		return fmt.Errorf("--%s (%s) starts or ends with a space or a line end; remove that", flag.Name, flag.Envs[0])
	}
	return nil
}

func isChosen(value reflect.Value) bool {
	if value.Kind() == reflect.Slice {
		return value.Len() > 0
	}
	return value.Bool()
}

// describeValue leaves the variable out of the help of a flag that must be typed.
func describeValue(value *kong.Value) string {
	if value.Tag.Has(typedTag) {
		return value.Help
	}
	return kong.DefaultHelpValueFormatter(value)
}
