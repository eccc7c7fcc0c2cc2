package command

import (
	"bytes"
	"testing"
)

func TestOnlyAReadOfAFewMembersIsAPage(t *testing.T) {
	for line, members := range map[string]int{
		"ZREVRANGE k 10 19 WITHSCORES": 10,
		"ZRANGE k -10 -1 REV":          10,
		"ZRANGE k 0 63":                64,
		"ZREVAROUND k m 5":             11,

		"ZRANGE k 0 64":                     0,
		"ZRANGE k 0 -1":                     0,
		"ZRANGE k -5 5":                     0,
		"ZRANGE k 9 0":                      0,
		"ZRANGE k 0 9 BYSCORE":              0,
		"ZRANGE k 0 9 REV WITHSCORES BYLEX": 0,
		"ZRANGE k 0 9223372036854775807":    0,
		"ZAROUND k m -9223372036854775807":  0,
		"ZRANGEBYSCORE k 0 9":               0,
		"LRANGE k 0 9":                      0,
	} {
		parsed, err := Parse(bytes.Fields([]byte(line)))
		if err != nil {
			t.Fatal(line, err)
		}
		if got := parsed.MostPageBytes() / MaxMemberBytes; got != members {
			t.Errorf("%s: has room for %d members, want %d", line, got, members)
		}
	}
}
