package handler

import (
	"slices"

	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/proto/command"
)

const (
	// maxSubsequenceCells bounds the table that LCS fills in an entry of release 0.1.
	maxSubsequenceCells     = 4 << 20
	cellBytes, cellsPerStep = 4, 256
)

// commonRun is a stretch of the subsequence that is unbroken in both strings.
type commonRun struct{ firstStart, secondStart, length int }

type subsequenceOptions struct {
	lengthOnly, positions, withRunLength bool
	shortestRun                          int64
}

func (c *run) parseSubsequenceOptions() (options subsequenceOptions) {
	for i := 3; i < len(c.args); i++ {
		switch {
		case c.is(i, "len"):
			options.lengthOnly = true
		case c.is(i, "idx"):
			options.positions = true
		case c.is(i, "withmatchlen"):
			options.withRunLength = true
		case c.isOption(i, "minmatchlen", 1):
			i++
			options.shortestRun = c.integer(i)
		default:
			c.fail(errSyntax)
		}
	}
	c.require(!options.lengthOnly || !options.positions, "ERR If you want both the length and indexes, please just use IDX.")
	return options
}

func longestCommonSubsequence(c *run) {
	var texts [2][]byte
	for i := range texts {
		key := c.Tx.Key(c.args[1+i])
		if c.require(!exists(key) || key.Type() == values.TypeString, "ERR The specified keys must contain string values") {
			texts[i] = key.Value()
		}
	}
	options := c.parseSubsequenceOptions()
	cells := (len(texts[0]) + 1) * (len(texts[1]) + 1)
	if !c.require(cells <= maxSubsequenceCells || !c.isOld(),
		command.ErrTooLongForLCS+": the product of their lengths must be under 4 million") {
		return
	}
	c.Tx.Charge(int64(cells) * cellBytes)
	var runs []commonRun
	var length int
	c.Tx.Compute(cells/cellsPerStep, func() { runs, length = commonRuns(texts[0], texts[1]) })
	switch {
	case options.positions:
		c.replyCommonRuns(runs, length, options)
	case options.lengthOnly:
		c.count(length)
	default:
		for _, common := range slices.Backward(runs) {
			c.scratch = append(c.scratch, texts[0][common.firstStart:][:common.length]...)
		}
		c.bulk(c.scratch)
	}
}

// commonRuns returns a longest common subsequence, last run first, and its length.
func commonRuns(first, second []byte) (runs []commonRun, length int) {
	width := len(second) + 1
	longest := make([]uint32, (len(first)+1)*width) // of each pair of prefixes
	for i, letter := range first {
		above, row := longest[i*width:], longest[(i+1)*width:]
		for j, other := range second {
			if letter == other {
				row[j+1] = above[j] + 1
			} else {
				row[j+1] = max(above[j+1], row[j])
			}
		}
	}
	for i, j := len(first), len(second); i > 0 && j > 0; {
		matched := 0
		for ; i > 0 && j > 0 && first[i-1] == second[j-1]; i, j = i-1, j-1 {
			matched++
		}
		switch {
		case matched > 0:
			runs = append(runs, commonRun{i, j, matched})
		case longest[(i-1)*width+j] > longest[i*width+j-1]:
			i--
		default:
			j--
		}
	}
	return runs, int(longest[len(longest)-1])
}

func (c *run) replyCommonRuns(runs []commonRun, length int, options subsequenceOptions) {
	runs = slices.DeleteFunc(runs, func(common commonRun) bool { return int64(common.length) < options.shortestRun })
	c.header(valueMap, 2)
	c.text("matches")
	c.Array(len(runs))
	for _, common := range runs {
		if options.withRunLength {
			c.Array(3)
		} else {
			c.Array(2)
		}
		for _, start := range []int{common.firstStart, common.secondStart} {
			c.Array(2)
			c.count(start)
			c.count(start + common.length - 1)
		}
		if options.withRunLength {
			c.count(common.length)
		}
	}
	c.text("len")
	c.count(length)
}
