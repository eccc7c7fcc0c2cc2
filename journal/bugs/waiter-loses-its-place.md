# A waiter lost its place in a move, and at any change of users

Found by a tester who checked a record of clients' requests (a model). The move was the open part of [M12](M12.md).

**How it showed.** With no fault, pops just after a planned move took the jobs of up to 20 of 20 waiters, and a later waiter of the other RESP version got half of them. While an unrelated user was being changed, about one list in a hundred served its workers out of order.

**Cause.** A gateway's or Go client's waiter stands at the primary in rounds. A node ends all rounds before it confirms a change of users, a long round ends by itself, and a handover sends them all away. Each comes back within a few round trips, and whatever came first passed it.

**Fix.** The primary keeps a **place** for each such waiter, and holds writes to its keys until it is back, its own timeout is over, or a second has passed (`serve/places.go`). From level 7, a primary that hands over logs its places as its last entry, and the next one keeps them from when it begins to serve.
Unlike the old gathering, this holds only keys that had waiters, and only until those are back.

**A wrong guess.** A first version let each returning round fill one place. In one move of ten, 2 lists of 20 were still served out of order. The likely cause, found by reading, is that a gateway cancels the rounds which have overtaken a refused one, and sends them again, so one waiter filled two places. A round that leaves now gives its place back. That version also counted its second from before the new primary served.

**Cost.** One small entry in each handover. If a waiter's client leaves at just that moment, writes to its keys wait for the whole second.

**Tests.** `serve/places_test.go`.

## Still open

A round names no earlier one, so places are only counted. A new waiter that the old primary has turned away looks like one that returns, and can fill the place of an older one from another gateway (`TestOpenBugNewWaiterFillsThePlaceOfAnOlderOne`). The time at which it began can't tell them apart, since a gateway's estimate of that may be a second off. The cure is a name for each wait in `TALLOW PARK`, which older nodes would refuse.
Waiters that a push has woken just as the handover begins find their elements in the order in which they return. A waiter whose keys span slots keeps no place.
