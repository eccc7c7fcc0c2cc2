package slowlog

import (
	"bytes"
	"fmt"

	"lanternfall.example/tallow/internal/proto/command"
)

// These are Valkey's bounds on an entry.
const maxArguments, maxArgumentBytes = 32, 128

// describe returns an entry's arguments and keys. A block reads "MULTI ; SET a 1 ; INCR b".
func describe(payload []byte) (args, keys [][]byte) {
	commands, length := command.Glimpses(payload, maxArguments)
	if len(commands) == 0 {
		return nil, nil
	}
	if length == 0 {
		return appendCommand(nil, &commands[0], maxArguments), keysOf(commands)
	}
	const leastEach = 3 // the name, the key, and the count of the others
	const room = maxArguments - 2
	commands = commands[:min(len(commands), room/(1+leastEach))]
	args = [][]byte{[]byte("MULTI")}
	for i := range commands {
		args = appendCommand(append(args, []byte(";")), &commands[i], room/len(commands)-1)
	}
	if length > len(commands) {
		args = append(args, fmt.Appendf(nil, "... (%d more commands)", length-len(commands)))
	}
	return args, keysOf(commands)
}

// appendCommand appends copies of so many arguments at most.
func appendCommand(args [][]byte, cmd *command.Glimpse, most int) [][]byte {
	total, shown := len(cmd.Args)+cmd.Missing, cmd.Args
	if total > most {
		shown = shown[:most-1]
	}
	args = append(args, bytes.ToUpper(shown[0]))
	for _, arg := range shown[1:] {
		if extra := len(arg) - maxArgumentBytes; extra > 0 {
			args = append(args, fmt.Appendf(nil, "%s... (%d more bytes)", arg[:maxArgumentBytes], extra))
		} else {
			args = append(args, bytes.Clone(arg))
		}
	}
	if total > len(shown) {
		args = append(args, fmt.Appendf(nil, "... (%d more arguments)", total-len(shown)))
	}
	return args
}

// keysOf returns nil unless it can list every key that the commands' arguments may name.
func keysOf(commands []command.Glimpse) (keys [][]byte) {
	for i := range commands {
		cmd := &commands[i]
		if !cmd.HasKey || cmd.PatternOption() != "" {
			return nil
		}
		for key := range cmd.Keys() {
			if len(key) > maxArgumentBytes || len(keys) == maxArguments {
				return nil
			}
			keys = append(keys, bytes.Clone(key))
		}
	}
	return keys
}
