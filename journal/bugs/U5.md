# U5: a script held its partition for minutes

Found by the review of c65b260, with a loop of `HKEYS` over 50,000 lapsed fields, and a loop of `loadstring`.

**Lapsed fields.** Each walk passed them all, for the price of one command. They can't be charged for, since replicas sweep them at different times. The members that the call itself had removed cost the same.
From its fourth walk of such a hash or set, a call now lists the live members once and keeps that list up to date (`values/members_live.go`). No charge changes. The case gets `OOM` after 4 s. [U22](U22.md) is what is left.

**Compiling.** At each level of an arithmetic expression, gopher-lua parsed all the numbers below it again, and `5e-324` is slow to parse. It now gets folded operands, and makes the same code (`script/fold.go`). The case gets `OOM` after 3.6 s.
Its searches among constants, variables and upvalues are quadratic too. From level 5 `loadstring` pays for them, and too many upvalues are refused before the work.

**Also from level 5.** Scans and random picks cost 500 steps more: on a crowded machine each took 45 to 130 µs, for about 100 steps. And all of a block's scripts count towards its limit on visits, where each had 100 million steps of its own.

**Cost.** A script can make about 170,000 scans, where it could make a million. A call's lists may take 32 MiB.

**Tests.** `TestScriptPassesLapsedFieldsOnlyAFewTimes`, `TestWalksInOneCallSeeWhatSeparateCallsDo`, `TestNumbersAreParsedOnceHoweverDeepTheyLie`, `TestScansCostMoreThanOtherCommands`, `TestScriptsOfOneBlockShareALimit` and `TestEveryFunctionPaysForItsWorkAndKeepsItsTurnsShort`.
