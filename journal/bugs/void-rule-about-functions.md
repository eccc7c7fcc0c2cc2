# A rule against a function does nothing

**Found by** a tester of access (a model).

**How it showed.** `ACL SETUSER` took `-fcall|grant` and `-function|flsuh`, and listed them, but the user could still call `grant`, and flush.

**Cause.** Release 0.4 took any rule about functions, since it had none. To keep its stored users readable, 0.5 ignored those that it did not understand, in new rules too.

**Fix.** `-fcall|name` and `-fcall_ro|name` now hold. Refusing them, as Valkey does, would have left a stored one with no effect. Any other rule that names nothing is refused, and left out when a stored user is read.

**Cost.** None. A node or gateway of 0.5.0 still ignores such a rule until it is upgraded.

**Test.** `TestARuleAboutFunctionsHoldsOrIsRefused`.
