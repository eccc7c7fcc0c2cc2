# Two steps halt a partition for good

**Found by** a tester of access (a model).

**How it showed.** A client committed a share whose script had never been tried, and used the reply of `PUBLISH`. Every replica stopped at the next entry with "payload is damaged", also after a restart.

**Cause.** The Finish ran the script, which lacked its answer. The primary asked the hubs and logged the Finish again with the answers behind it. Only a payload with a script may have those.

**Fix.** A step that settles never asks. Its share fails instead, which is what the backups did already. The decoder passes over such answers behind a step without commands, so a log that has one replays. A client's step with them is still refused.

**Cost.** None.

**Tests.** `TestAFinishNeverAsksAboutSubscribers`. `TestForgedStepsInAnyOrderStopNoReplica` draws each field of a step by itself, and found this bug in 3 of its first 100 scenes. After the fix, 2,000 scenes found nothing.
