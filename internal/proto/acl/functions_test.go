package acl_test

import (
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/proto/acl"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

func TestARuleAboutFunctionsHoldsOrIsRefused(t *testing.T) {
	for _, rule := range []string{"-function|flsuh", "+function|flsuh", "(-function|flsuh)", "-fcall|", "-fcall|a|b"} {
		if _, err := acl.NewUser("u", rule); err == nil {
			t.Errorf("%s was taken", rule)
		}
	}
	var stored clustermap.Users
	stored.Add(clustermap.UserRecord{Name: "u", Rules: []string{"on", "~*", "+@all", "-fcall|grant", "-function|flsuh", "(~k +function|x +get)"}})
	table, err := acl.Table{}.DecodePart(stored)
	if err != nil {
		t.Fatal(err)
	}
	for line, allowed := range map[string]bool{"fcall grant 1 k": false, "fcall GRANT 1 k": false, "fcall other 1 k": true, "function flush": true} {
		if got := verdictOf(table["u"], strings.Fields(line)); (got == "OK") != allowed {
			t.Errorf("%s got %s", line, got)
		}
	}
}

// Only the ASCII space parts a selector's rules, so a pattern may have any other.
func TestAStoredUserHasTheRulesThatItWasGiven(t *testing.T) {
	for _, pattern := range []string{"~guild\u3000one:*", "~guild\u00a0allkeys", "&news\u0085+@all", "~(a)", "~-function|x"} {
		given, err := acl.NewUser("u", "on", pattern, "(+get "+pattern+")")
		if err != nil {
			t.Fatal(err)
		}
		var stored clustermap.Users
		stored.Add(clustermap.UserRecord{Name: "u", Rules: []string{"on", pattern, "(+get " + pattern + ")"}})
		if table, err := (acl.Table{}).DecodePart(stored); err != nil || table["u"].String() != given.String() {
			t.Errorf("%q was read as %q, with %v", given, table["u"], err)
		}
	}
}
