# A13: area numbers wrapped

Found by a review. After a million `FLUSHALL`s of 4,096 partitions, two partitions would have shared their keys.

**Cause.** Each takes a new 32-bit area, and the counter only rose.

**Fix.** When it wraps, it passes over the catalog and every area that is in use or still has records, and the cache is emptied once.

**Cost.** One cold cache in four billion areas.

**Tests.** `TestPartitionsStayApartWhenAreaNumbersRunOut`, and the two beside it for the cache and for space.
