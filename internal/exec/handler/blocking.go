package handler

import (
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/proto/command"
)

// These handlers never wait. A primary keeps a lone blocking command out of the log until it will find something.

func init() {
	bind(handlers{
		"blpop":      func(c *run) { popEndOfFirst(c, values.Head) },
		"brpop":      func(c *run) { popEndOfFirst(c, values.Tail) },
		"bzpopmin":   func(c *run) { popRankOfFirst(c, false) },
		"bzpopmax":   func(c *run) { popRankOfFirst(c, true) },
		"blmove":     func(c *run) { moveUnlessBadTimeout(c, c.parseEnd(3), c.parseEnd(4)) },
		"brpoplpush": func(c *run) { moveUnlessBadTimeout(c, values.Tail, values.Head) },
		"blmpop":     func(c *run) { afterTimeout(c, "left", "right", popFirstList) },
		"bzmpop":     func(c *run) { afterTimeout(c, "min", "max", popFirstSortedSet) },
	})
	bindForecasts(forecasts{"bzmpop": func(f *forecaster) Forecast {
		f.args = f.args[1:]
		return f.popFirstSortedSet()
	}})
}

func (c *run) requireTimeout(text []byte) bool {
	if _, err := command.ParseTimeout(text); err != nil {
		c.fail(command.Error(err.Error()))
	}
	return c.ok()
}

// firstSource returns the first key before the timeout that exists, and its name. If there is none, it has replied.
func (c *run) firstSource(kind values.Type) (source *values.Key, name []byte) {
	last := len(c.args) - 1
	c.requireTimeout(c.args[last])
	for i := 1; c.ok() && i < last; i++ {
		if key, ok := c.key(i, kind); ok && exists(key) {
			return key, c.args[i]
		}
	}
	c.NullArray()
	return nil, nil
}

func popEndOfFirst(c *run, end values.End) {
	if key, name := c.firstSource(values.TypeList); key != nil {
		c.Array(2)
		c.bulk(name)
		c.bulk(key.List().Pop(end))
	}
}

func popRankOfFirst(c *run, highest bool) {
	key, name := c.firstSource(values.TypeSortedSet)
	if key == nil {
		return
	}
	rank := span{0, 1}
	if highest {
		rank = rank.mirrored(key.Len())
	}
	c.Array(3)
	c.bulk(name)
	c.appendRanks(key.SortedSet(), rank, highest, scoresInline)
	removeRanks(key, rank)
}

func moveUnlessBadTimeout(c *run, from, to values.End) {
	if c.requireTimeout(c.args[len(c.args)-1]) {
		moveElement(c, from, to)
	}
}

// afterTimeout runs LMPOP or ZMPOP on the arguments that follow a timeout. Their mistakes are reported before its own.
func afterTimeout(c *run, startSide, endSide string, pop func(*run)) {
	c.args = c.args[1:]
	c.parseMultiPop(startSide, endSide)
	if c.requireTimeout(c.args[0]) {
		pop(c)
	}
}
