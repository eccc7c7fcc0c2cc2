# L60: a resent script's stored refusal held nothing back, or too much

**Found by** reading, after [L56](L56.md). Both parts were then shown at a real node, with `TALLOW AGAIN` standing for a gateway's resend.

| how it showed | cause | fix, from level 5 |
| --- | --- | --- |
| A resent script got its first attempt's `OOM`, and the script behind it ran | Only a run that met the limit stopped the log | A script that finds a stored refusal stops it too |
| After an unknown `EVALSHA`, a resent `EVAL` under that ID got `NOSCRIPT` | A node turns both into one form, and they shared one stored refusal | `NOSCRIPT` is stored apart. A resent `EVAL` keeps its text, and does not look there |

A read under an ID remembers every refusal, so `EVAL_RO` needed no resend for the second. It is fixed alike.

To store no `NOSCRIPT` would be simpler. But a resent `EVALSHA` could then run after the writes that were sent behind it, if the script had been loaded meanwhile.

**Cost.** One more look-up for a resent `EVALSHA`, and for `EVALSHA_RO` under an ID. The entry of a resent `EVAL`, or of an `EVAL_RO` under an ID, has its script uncompressed, and is not [fenced](U34.md).

**Test.** `TestResentScriptsAndStoredRefusals`.
