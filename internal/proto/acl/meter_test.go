package acl_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/proto/acl"
)

func TestCostlyChecksAreRefused(t *testing.T) {
	var many []string
	for i := range 2000 {
		many = append(many, fmt.Sprintf("~app:%d:*", i))
	}
	long := strings.Repeat("a", 60_000) + "b"
	for name, c := range map[string]struct {
		rules, words []string
		isRefused    bool
	}{
		"long pattern":         {[]string{"~*" + long[52_000:]}, []string{"get", long}, true},
		"long channel pattern": {[]string{"&*" + long[52_000:]}, []string{"publish", long, "x"}, true},
		"many of each":         {many, append([]string{"mget"}, slices.Repeat([]string{"app:1999:k"}, 10_000)...), true},
		"many patterns":        {many, append([]string{"mget"}, slices.Repeat([]string{"app:1999:k"}, 1000)...), false},
		"many long keys":       {[]string{"~a*"}, append([]string{"mget"}, slices.Repeat([]string{long}, 1000)...), false},
	} {
		denial := newUser(t, append(c.rules, "+@all")...).Check(parse(c.words...))
		if (denial != nil) != c.isRefused || c.isRefused && (denial.Reason != acl.ForCost || !strings.Contains(string(denial.Reply()), "too long")) {
			t.Errorf("%s: got %+v", name, denial)
		}
	}
}
