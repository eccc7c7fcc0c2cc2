# A rebuilt map forgot a new feed

**Found by** a tester of the operator's tools (a model), on real processes.

**How it showed.** `tallow feed create` succeeded. Within two seconds every process was killed, and the controllers came back on empty folders. The rebuilt map had no feed, so the nodes deleted its stream, under `HEALTHY`.

**Cause.** A node saves the map every two seconds, and at once if one of a list of fields has changed. Feeds and hot keys were added to the map, and not to that list.

**Fix.** The list now names the fields that may wait (`proto/control/saving.go`), and any other difference is saved before the node acts on it. That also covers notifications, hot keys that an operator has chosen, and a node's drain or removal.

**Cost.** One sync of the map at each node for each such order.

**Tests.** `TestEachFieldOfTheMapSurvivesARebuild` alters each field by reflection. Two tests beside it do the same for the way to the nodes and for a promotion, which have lists of their own.
