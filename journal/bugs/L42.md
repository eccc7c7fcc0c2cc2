# L42: writes of a long resend got `TRYAGAIN` although they had run

**The mechanism is gone.** Resends are no longer recognised. Under [the contract](../contract.md), only a request ID makes one safe.

**Found by** a tester, before any release had it. Of a recognised resend, 681 writes were said not to have run. A caller who believes that counts them twice.

**Cause.** The hang-up came while the pipeline was moving, so its unread end still ran. But the notice had covered only what had been read by the hang-up.

**Fix.** The last notice waits until the connection reads no more. A first guess was input that is refused unparsed, for want of memory, before the check for a resend. That was not shown, but it now says `UNKNOWN` too (`inResend`).

**Cost.** The resend waits for that long.

**Test.** `TestNoticeCoversWhatIsReadAfterTheHangUp`.
