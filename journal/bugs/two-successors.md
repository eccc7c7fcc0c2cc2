# Two clusters took writes, and both said that they were healthy

**How it showed.** By reading, and then on real processes in the first two ways.

1. A source had two standbys, and switched to one. `promote --accept-data-loss` at the other succeeded.
2. A standby was promoted after a disaster, and later switched to a third cluster. The old source came back, and nobody ever told it.
3. A source had handed over, and was promoted again while the switch's last order was still on its way to the other.

**Cause.** An old source answered a notice with success whenever it had nothing to do, so the sender took itself to be alone. And the duty to send it was kept in the fields that a switch overwrites.

**Fix.** A notice succeeds only if the source has given way to that successor. Otherwise the sender's status is unhealthy until `forget`. `promote` refuses when it can see another successor.
The old sources that have yet to be told are a list, which follows to a standby as the settings do. A notice voids a switch's last order.

**Tests.** `TestASecondSuccessorLearnsThatItIsOne`, `TestAnOldSourceIsToldByWhicheverClusterServes` and `TestASwitchCannotEndOnceItsSourceHasTakenItsPlaceBack`.

Two standbys know nothing of each other, so both can still be promoted while their source is away. Each status then has only its notice about the source.
