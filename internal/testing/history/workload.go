package history

import (
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

// The commands that clients choose from, each as often as it is listed. The second word is the
// key's letter, or * for any. N is a number, NAME one of a few names, and UNIQUE a new one.
var (
	readTemplates = []string{"GET s", "HGETALL h", "SMEMBERS t", "LRANGE l 0 -1", "ZRANGE z 0 -1 WITHSCORES"}
	templates     = slices.Concat(readTemplates, readTemplates, []string{
		"SET s N", "INCRBY s N", "INCRBY s N",
		"HINCRBY h NAME N", "HINCRBY h NAME N", "HDEL h NAME",
		"SADD t NAME", "SADD t NAME", "SREM t NAME", "SPOP t",
		"RPUSH l UNIQUE", "RPUSH l UNIQUE", "LPOP l", "LTRIM l -5 -1", "LPOP *",
		"ZINCRBY z N NAME", "ZINCRBY z N NAME", "ZINCRBY z N NAME", "ZRANK z NAME", "ZPOPMIN z", "ZREMRANGEBYRANK z 0 1",
		"DEL *", "PEXPIRE * LIFE", "PEXPIREAT * DEADLINE", "PERSIST *",
	})
	lives = []time.Duration{100 * time.Millisecond, 1500 * time.Millisecond, 3 * time.Second, 24 * time.Hour}
)

// generator makes one client's requests.
type generator struct {
	random *rand.Rand
	now    func() time.Duration
	// noKeptIDs is that of the Options.
	noKeptIDs bool
}

func (g generator) oneIn(n int) bool { return g.random.IntN(n) == 0 }

func pick[T any](g generator, choices []T) T { return choices[g.random.IntN(len(choices))] }

// request returns a request without an ID. versions has the latest that anyone has read of each key.
func (g generator) request(group string, versions [len(keyLetters)]string) Request {
	r := Request{Group: group, Commands: []Command{g.command(group, pick(g, templates))}}
	switch {
	case g.oneIn(6):
		r.Commands[0] = g.command(group, "VERSION *")
	case g.oneIn(6):
		for r.Multi = true; len(r.Commands) == 1 || len(r.Commands) < 4 && g.oneIn(2); {
			r.Commands = append(r.Commands, g.command(group, pick(g, templates)))
		}
	case r.writes() && g.oneIn(4):
		r.IfVersion = versions[keyIndex(r.Commands[0].key())]
	}
	return r
}

// audit returns a block that reads all of a group.
func (g generator) audit(group string) Request {
	r := Request{Group: group, Multi: true}
	for _, template := range readTemplates {
		r.Commands = append(r.Commands, g.command(group, template))
	}
	return r
}

// misuse returns another request under the ID and first key of an earlier one.
func misuse(earlier Request) Request {
	return Request{Group: earlier.Group, ID: earlier.ID, Misuse: true, Commands: []Command{{"SET", earlier.Commands[0].key(), "-1"}}}
}

// requestID returns a kept ID one time in four.
func (g generator) requestID() string {
	name := g.random.Int64()
	if name%4 == 0 && !g.noKeptIDs {
		return "keep-86400-" + decimal(name)
	}
	return decimal(g.now().Milliseconds()) + "-" + decimal(name)
}

func (g generator) unique() string { return decimal(g.random.Int64()) }

func (g generator) command(group, template string) Command {
	command := Command(strings.Fields(template))
	letter := command[1][0]
	if letter == '*' {
		letter = pick(g, []byte(keyLetters))
	}
	command[1] = keyName(group, letter)
	for i, word := range command {
		switch word {
		case "N":
			command[i] = decimal(1 + g.random.IntN(1_000_000))
		case "NAME":
			command[i] = pick(g, []string{"ann", "bo", "cy", "di", "eve", "fay"})
		case "UNIQUE":
			command[i] = g.unique()
		case "LIFE":
			command[i] = decimal(pick(g, lives).Milliseconds())
		case "DEADLINE":
			command[i] = decimal((g.now() + pick(g, lives)).Milliseconds())
		}
	}
	return command
}
