# A selector was read differently from how it was given

**Found by** the tester of the fix for [rules about functions](void-rule-about-functions.md) (a model), which caused it. No release had it.

**How it showed.** A selector's pattern had a space beyond ASCII, such as U+3000 in a guild's name. `ACL SETUSER` replied `OK`, and the user was then off and without rights. If the rest of the pattern was a rule, such as `allkeys`, the user got that right instead.

**Cause.** The filter for stored rules split a selector at every Unicode space, and the parser only at the ASCII one.

**Fix.** Both use one function, `splitSelector`.

**Cost.** None.

**Test.** `TestAStoredUserHasTheRulesThatItWasGiven`.
