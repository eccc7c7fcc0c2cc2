# Restoring an empty file deleted every library

**How it showed.** `FUNCTION RESTORE "" FLUSH`, which is what a script sends if its dump was never written, replied `OK`, and all functions were gone. Valkey refuses it.

**Cause.** A cluster without libraries stores nothing, and its dump was that empty value.

**Fix.** The dump of no libraries has a digest like any other, and an empty payload is refused.

**Test.** `TestEmptyPayloadRestoresNothing`.
