# S8: the manual's way to bring users back left `default` too strong

**Found by** the review of c65b260. A line of `ACL LIST`, sent as `ACL SETUSER`, failed or left `~*` and the old password.

**Cause.** Rules add to the user that exists, as in Valkey, and `default` always exists. The manual was wrong.

**Fix.** It now puts `reset` before the rules. The lines themselves stay as Valkey gives them, since clients parse them.

**Cost.** None.

**Test.** `TestUsers/listed_rules` runs the recipe.
