// Package copies keeps an exact copy of a hot sorted set in another process, so that reads of one board can spread over many machines.
// It has no I/O, clock or goroutine. Package front/keeper gives it those in a gateway, and a simulator drives it from a seed.
//
// # The idea
//
// Every replica keeps a ring of the set's latest committed changes (package changes). A pull, ZCHANGES, is an ordinary linearizable
// read that returns the changes since a version. A copy answers a batch of reads after one pull:
//
//	reads arrive ──► a pull leaves ──► it takes effect at the primary ──► its changes are applied ──► the reads are answered
//
// The copy then equals the set at the instant of the pull, which lies between each read's arrival and its reply. So the reads take effect
// at that instant. Whatever would stop a read at the primary stops the pull: a lock, an overdue key, a restore, a deposed primary.
// There is no lease, and no primary waits for a copy or knows of one. Time decides only when to pull and when to give up.
//
// # The rules
//
//	F1  A read is answered only after a pull that left after it arrived, and that reached the present.
//	F2  It sees the state at the end of that pull, or of a later one, and never one in between.
//	F3  Several pulls may be under way. A reply counts only if it goes on from the last, and none has started the copy anew since it left.
//	F4  A connection's commands to a partition take effect in order, whether at the copy or at the primary (front/pipeline/ways.go, [Lane]).
//	F5  With no exact copy, a read is relayed to the primary.
//	F6  A copy's holder answers pulls from a ring of its own, under F1. So copies can form a tree, and by induction all are exact.
//	F7  A ring knows only versions that the set has had, with no gap since. For any other cursor the copy is filled anew.
//	F8  A new copy takes a page only at the page's own version. So it has just the members that the set then had, up to some place.
//	F9  An update passes its connection's unanswered reads only behind a mark that covers them, and they see just the state at that mark.
//	F10 A primary refuses a mark that the copy might not be able to reach, and so the updates behind it (serve/marks.go).
//
// A [Follower] decides when to pull and which reads a pull covers (F1, F3, F6). A [Board] holds the members (F2, F5, F8).
// They are apart so that one thread can pull while another applies.
//
// # Marks
//
// A game server sends updates and reads on one connection, and each must take effect after the last. Were each to wait for the one
// before it, a connection would take a round trip for each change between the two. So a copy sends its connections' updates in one
// ordered stream, and while that is in use its pulls go in the same stream, under request IDs. Those are marks:
//
//	a connection   update 1    read    update 2
//	the stream     update 1    mark    update 2     all in one packet, and in the log in this order
//
// The read is answered at the mark's version, which has the first update and not the second. One mark serves the reads of all
// connections. Its stored reply names that version, so a failover that loses the first reply loses nothing.
// When anything in the stream fails, the rest is handed back, and each connection's [Lane] relays its own in order.
//
// # Filling
//
// The set goes on changing while it is copied. [Fill] reads the members in order, in pages, each at whatever version its source has.
// The board holds its changes back, and applies them up to each page's version before it takes that page. A change that moves
// a member beyond the pages so far removes it, and a later page brings it again. A page at a version that the changes have
// passed, or never pass, is asked for again.
//
// So a board that is being filled is an exact copy of the set's beginning, and can give out pages of that. Pages come from a backup
// or from any other copy that is further, each of which serves one filler of a key at a time ([Turns]). Copies that begin together
// thus form chains, and end together. A filler knows only its own source, and leaves one that fails, or is slow, for any other.
//
// # Checks
//
// Each pull says how many members the set has, and the bytes of their names. An audit fetches a page from a replica, brings it up to the
// copy's version with the ring, and compares. A copy that fails either is thrown away.
//
// # What a gateway's operator can notice
//
//   - A read behind 16 waiting commands of its connection comes from the primary. While a --copy-source fails, pulls go there
//     too.
//   - A connection's ranks, scores, short pages and ZINCRBYs with request IDs keep their order without waiting for each other.
//     Any other write waits for the reads before it, and those behind wait for it. So do all while scripts write to the board's
//     slot, or if the copy pulls from another.
//   - A copy that has been behind for 750 ms relays its reads until it has caught up. It is filled again if its key is replaced,
//     if one command changes over 4 MiB of it, or if it falls behind by an eighth of the board's bytes or 128 MiB of changes.
//     Each replica keeps those latest changes of every sorted set above 1 MiB, within its --memory.
//   - An audit compares 5,000 members a second. The metrics that start with tallow_gateway_cop and tallow_edge_cop show that, and
//     why a board has no copy.
package copies
