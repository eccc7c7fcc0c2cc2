// Package feed has the formats by which a change travels from its partition to a reader.
//
// A write leaves a [Change] in its partition's outbox, in the same commit and at every replica. The outbox is one
// long series of bytes, so the offset at which a change ends names it. Each primary sends what is new there to the
// feeds' streams, in a [Batch], and then logs that it may be forgotten. A stream's partition keeps an [Inbox].
//
//	F1  A sender starts at the outbox's head, and leaves nothing out. A stream takes only what is beyond its mark for
//	    that outbox. So each change arrives once and in order, however many primaries send it.
//	F2  Whatever drops or undoes changes in a partition leaves a gap in its outbox. That goes to each stream that has the
//	    partition's keys, or is one of them, and to no other: a stream keeps a mark for every partition that it has heard from.
//	F3  Where a log may have lost its end, its outbox starts a higher era, so no mark hides a new change. What it still
//	    holds is sent in its old era, so a promotion loses none of that, and repeats none.
//	F4  A stream that is not as its inbox left it gets a gap before anything else.
//	F5  Trimming turns the newest record that it removes into a gap, which only a reader that is behind can meet.
//	F6  Partitions take up a feed at different times, so each sends a gap as it does. A stream that has had no gap drops
//	    those, since it is new. So the reader of a feed that was made again learns of all that it has missed.
//	F7  A feed gives way. An entry adds no more than its call may change, and an outbox no more than [OutboxLimit]. Where
//	    a disk runs short, the primary empties outboxes and trims streams. Each of those leaves a gap.
//	F8  The count in a record's ID names its history. That rises with each restore or generation, to the generation at
//	    least. Once it has, a cursor that names no record comes from a history that was lost, so its reader starts at the
//	    gap that ended that.
//	F9  No gap makes up for an expiry, since its key is gone. So a backup has the keys that await reaping, the outboxes and
//	    the inboxes, and a restore passes on each expiry that its stream had yet to get.
package feed
