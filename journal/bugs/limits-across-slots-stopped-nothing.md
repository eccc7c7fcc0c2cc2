# Writes ran behind a limit across slots

**How it showed.** At a gateway, a pipeline of `SUNION a b` and `DEL a` lost the set if `b` was too large to carry: the read got `CROSSSLOT`, and the deletion ran. A push likewise ran behind a `COPY`, script or block that such a limit had stopped, so its job lacked its data. It took no fault, and 0.4.0 has it too.

**Cause.** What an error holds back is read from its text. The seven limits across slots begin with `CROSSSLOT` or `ERR` and were not in the list, so they passed for mistakes, which stop nothing.

**Fix.** They are `Withheld`, in the adapters too, and each is built from the prefix that classifies it. As within a slot, one stops a script even under `pcall`, and refuses the whole of a block that only reads.
A script's own error is still judged by the old list (`RefusalWithinSlot`), since that decides the outcomes of logged entries.

**Tests.** "writes behind a limit" in `TestAcrossSlots`, and "a command that carries too much across slots" in `adapters/limits_test.go`. Three older tests had pipelined their checks behind such a limit, and now send them after its reply.
