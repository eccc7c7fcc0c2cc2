# S16: any user could read any stream at a gateway

**Found by** the tester of [N34](N34.md)'s fix, which caused it.

**How it showed.** A user who had only `PING` got a stream's entries from `TALLOW PARK POP 100000 0 XREAD STREAMS a b 0 $`.

**Cause.** The check of a command inside `TALLOW` let an invalid one pass, for its handler to refuse, and took keys in two slots for invalid. The gateway's new handler accepts those.

**Fix.** Such a command is checked like any other.

**Cost.** None.

**Test.** `TestUsers`, in "commands at the gateway".
