// Package pubsub carries messages from publishers to subscribers, at most once and without the log.
//
// Each node has a [Hub]. Each process with subscribers or publishers, be it a node, a gateway or a Go client, has a [Relay].
// A relay subscribes once for all of its subscribers: to a channel at every replica of that channel's slot, and to a
// pattern at every node. A message goes to every hub in its slot's in-sync set, and each sends it to the relays that want it.
// So its cost does not depend on the size of the cluster, and no one hub or link is needed.
//
//   - A message is published once most of the set have taken it (outbox.isPublished). A subscription is confirmed once most
//     have it (Relay.confirm), and is ended as soon as most may have gone unheard (group.mayHaveMissed).
//   - Unless all of a set answer, its primary must verify that it is still the set (verify.go).
//   - A relay delivers only the first copy of a message, and only to subscriptions that are older than it (Relay.deliver).
//
// # In an outage
//
//   - A SUBSCRIBE at a gateway waits until the cluster is back, and a node closes the connection after 8 s. A subscriber that
//     gets OOM is closed too. A node that freezes delays SUBSCRIBE by about 0.5 s.
//   - A dead primary delays PUBLISH until the failover. From the Go client, one that finds no majority or primary gets
//     CLUSTERDOWN after 4 s, or UNKNOWN after 10 s if some node may have it. A wait behind messages that are being answered does
//     not count.
//   - Behind a write's MOVED, PUBLISH and SPUBLISH get the same reply, or TRYAGAIN if the writes were sent to several nodes. A
//     shard channel never gets MOVED for its own slot's sake.
//
// # In blocks and scripts
//
// The reply of a block or script waits for its messages, for up to 0.75 s. In a pipeline, a later script or block in another slot
// waits for them too, as it does behind any script that computes a command's name. The Go client's Pipeline keeps that order, and
// reads a script's text with SCRIPT SHOW for it. On its Stream, a block or script keeps the order only with those of its own
// slot.
//
// There, PUBLISH counts the subscribers just before the call runs, by the nodes that answer within 1 s, and PUBSUB counts the
// whole cluster. A script that calls PUBSUB, or uses the reply of PUBLISH, may be undone and run again, which holds up its own
// pipeline for a commit. That happens at every call only if it lists channels or patterns, or builds a channel's name from stored
// data or several arguments. If that name changes with each call or with the time, the partition runs such calls one at a time,
// at two or more commits each, and refuses those that wait too long. A PUBLISH that is a statement of its own costs nothing.
package pubsub
