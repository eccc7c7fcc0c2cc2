# B14: faults in the example, and in `Page`

**Found by** a tester.

| fault | cause | fix |
| --- | --- | --- |
| Half a match counted as the season closed | Each player was credited apart | One block credits the board |
| A name that starts with `}` got its points but no profile, and 503 for ever | Its hash tag was empty, so the block had two slots | Names are escaped in keys. An empty or overlong one is refused before anything is credited |
| A season without matches could not end | Only a key that exists can be frozen | The board first gets one nameless member, which no reply shows |
| `Page` with a huge count returned nothing | The last rank overflowed | It is clamped |

**Tests.** `TestAMatchCountsForAllOrNoneAsTheSeasonCloses`, `TestASeason`, and `TestHelpers` in `client`.
