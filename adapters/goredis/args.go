package goredis

import (
	"encoding"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// fixedArgs returns each command's arguments in a form that every attempt sends alike, which
// MarshalBinary need not do. A bad argument fails the call before any of it is sent.
func fixedArgs(cmds []redis.Cmder) ([][]any, error) {
	commands := make([][]any, len(cmds))
	for i, cmd := range cmds {
		args, isShared := cmd.Args(), true
		for at, arg := range args {
			switch arg := arg.(type) {
			case nil, string, []byte, bool, int, int8, int16, int32, int64, uint, uint8, uint16, uint32, uint64, uintptr, float32, float64,
				*string, *bool, *int, *int8, *int16, *int32, *int64, *uint, *uint8, *uint16, *uint32, *uint64, *uintptr, *float32, *float64,
				time.Time, *time.Time, time.Duration, *time.Duration, net.IP:
			case encoding.BinaryMarshaler:
				data, err := arg.MarshalBinary()
				if err != nil {
					return nil, err
				}
				if isShared {
					args, isShared = slices.Clone(args), false
				}
				args[at] = string(data)
			default:
				return nil, fmt.Errorf("redis: can't marshal %T (implement encoding.BinaryMarshaler)", arg)
			}
		}
		commands[i] = withKeysInOrder(args)
	}
	return commands, nil
}

// withKeysInOrder sorts the pairs of MSET and its kind. go-redis takes them from a map in random order, and a request ID belongs
// to the first key, so a repeat would run again. The sort is stable, so the last value of a key still counts.
func withKeysInOrder(args []any) []any {
	if len(args) == 0 {
		return args
	}
	first, end := 1, len(args)
	switch name, _ := args[0].(string); {
	case strings.EqualFold(name, "msetex"):
		first, end, _ = movableKeyPositions(args)
		end++
	case !strings.EqualFold(name, "mset") && !strings.EqualFold(name, "msetnx"):
		return args
	}
	if end <= first || end > len(args) || (end-first)%2 != 0 {
		return args // the server says what is wrong with it
	}
	pairs := slices.SortedStableFunc(slices.Chunk(args[first:end], 2), func(a, b []any) int { return strings.Compare(text(a[0]), text(b[0])) })
	return slices.Concat(args[:first], slices.Concat(pairs...), args[end:])
}

// text returns an argument as go-redis sends it.
func text(arg any) string {
	switch arg := arg.(type) {
	case string:
		return arg
	case []byte:
		return string(arg)
	case *string:
		if arg == nil {
			return ""
		}
		return *arg
	case float64:
		return strconv.FormatFloat(arg, 'f', -1, 64)
	case encoding.BinaryMarshaler:
		data, _ := arg.MarshalBinary() // go-redis reports the error as it sends the command
		return string(data)
	}
	return fmt.Sprint(arg)
}

func slotOf(key any) clustermap.Slot { return clustermap.SlotOf([]byte(text(key))) }
