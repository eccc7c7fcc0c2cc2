# L6: two rebuilds repeated epochs, and one stamp could name two maps

**Found by** the review of c65b260, in [lost-folders.md](../lost-folders.md) and [G3](G3.md).

| cause | fix |
| --- | --- |
| A rebuild added a fixed gap, so the same offers gave the same epochs, and under two leaders of one era the same stamp | It also adds the seconds since the last leap, which the map records. A leader waits for a new second first |
| Controllers on old folders counted on from an old epoch, which then had two leaders | [Every founding holds its partitions](../census.md). One that goes on without a witness leaps in the same way |
| A founder's log can end in a change that its era never committed, and nodes were sent that map under the old era's name | No map is sent until the new era has begun |

Starting epochs at the time was the first design. The gap then has to be small, and rebuilds in quick succession still repeat. A digest in the stamp tells two maps apart only while their versions are equal.

**Cost.** A rebuild starts up to a second later. Versions and epochs have nine digits after the first. It needs level 5, and a clock that is not rolled back with the disks.

**Tests.** `TestLaterRebuildFromOneMapGoesFurther`. The simulator's two faults are wide again: it rolls all controllers back at any moment, and gives one an old folder after all were lost. It also checks that a node is sent only maps of the leader's own era.
