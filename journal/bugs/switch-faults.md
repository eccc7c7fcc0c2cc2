# A switch could pause too long, copy, or forget request IDs

None of these lost a write or counted one twice. They were found with two clusters 80 ms apart, under score updates and matches.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A switch just after `follow` paused the board for 6.3 s | The standby's lag counts what it has logged. It had over 100,000 entries left to apply, and did that with the writes stopped | Replicas report the last instant that they have applied, and a switch begins only when that is recent. With `--accept-data-loss` it does not wait for this | `TestStandbyIsReadyOnlyAsFarAsItHasApplied`, `TestAPartitionIsAsReadyAsItsBestHolderOfTheInstant` |
| A resend after a disaster got `IDEXPIRED`, once the cluster had been switched back | Each promotion replaced the last one's hold on the IDs' time | A successor keeps the time of a disaster's hold, if that still lasts. A switch's own is not passed on, so the table stays bounded | `TestResendsAreAwaitedAcrossASwitch` |
| By reading: a failover between the last cut and the hand-over had the old source copy that partition | Its marker is in no successor's log | The source refuses to hand over at a cut of an ended epoch, and the command takes the next | `TestASourceHandsOverOnlyAtTheEndOfItsLogs` |
| At a standby `SCAN` got `TRYAGAIN`, and `SCRIPT LOAD` got `UNKNOWN` after 3 s | Neither looked at the role | Both give its refusal at once, as do the other commands of scripts and functions | `TestWrongOrdersLoseNothingAndAnInterruptedSwitchResumes` |
| A standby that had stopped pulling for want of room said only that it was catching up | No node reported it | The node's status does | By hand |
| `follow` timed out on starved cores | It gave the source's controllers 3 s, as `status` does | It and `promote` wait as other orders do | |

## The season's attempts

`TestStandbyKeepsUpThroughFaultsOnBothSides` once saw under 200 events in 90 s after a node's death, at a load of 180. The failover had taken half a second, and the board's log grew by about one entry for each attempt.
Each attempt had 2 s, and under such a load an event was later measured at 1.3 s. So every match was probably cut short and aborted. That was not proved: 40 more kills did not repeat it. An attempt now lasts until the region changes.
