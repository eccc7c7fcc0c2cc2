# D53: RANDOMKEY took half a minute after a mass expiry

**Found by** a tester. Five million keys expired at once, and `RANDOMKEY` took 36 s on a busy machine, and once over 60. Other clients were not held up.

**Cause.** A partition counts its expired keys until they are swept, so nearly every draw of a partition gave no key, and the next was asked only then.
Each of some thousand partitions in turn logged the read, indexed its keys, drew eight in vain from the disk, and searched a snapshot.

**Fix.** After a miss, up to 64 partitions are asked at once. The first in the order of the draws that has a key wins, so the chances are as before.
A partition of up to 16,384 keys whose sweep lags by a second goes straight to the search, which then chooses evenly among all its live keys.

Three million keys expired, on a machine with a load of 110 to 170 on 32 cores:

| build | first `RANDOMKEY` | longest wait of other keys |
| --- | --- | --- |
| Before | 22 and 29 s | 0.2 s |
| Asking many at once | 4.8 s | 0.3 s |
| And without the index and the draws | 1.4 and 2.0 s | 0.2 s |

**Cost:** none while the first partition has a live key. The time still grows with the expired keys that are not yet swept, since no partition counts its live ones.

**Tests:** `TestRandomKeyAfterAMassExpiryTakesFewRounds`, `TestRandomKeyAfterAMassExpiryIndexesNoSmallPartition`.
