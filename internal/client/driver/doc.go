// Package driver is what the Go client and the gateway have in common: it takes each request to its partition's primary, and
// brings back an outcome that is true whatever has failed meanwhile. Package client is its public face.
//
// # One request
//
//  1. A [Caller] parses a command or block as a node would, gives a write a request ID, and encodes it (encode.go).
//  2. The request joins a queue (queue.go). Each [Client.Stream] has one for each partition, and all other callers share one.
//  3. The queue sends it to the node that the routes name (routes.go), once that connection has room (window.go).
//     All queues share a node's connection. Its commands are numbered, and replies come in any order under these tags (conn.go).
//  4. The reply either ends the request, or fails this attempt (answers.go). A lost connection, or a primary that is
//     silent and has been replaced (review.go), fails all attempts there.
//  5. After a failed attempt the queue drains: it sends nothing until its other attempts have ended too.
//     It then rests for a moment, and starts again from its oldest request.
//  6. A request that outlasts its timeout or its context is given up (expiry.go), and the rest of its stream with it (order.go).
//
// So a request is queued, in flight, answered early or being resolved (requestState), and a queue is flowing, draining or resting (queueState).
//
// # Three invariants
//
// At most once. A request remembers whether any attempt may have taken effect (history). An attempt is harmless only if its node has
// refused it, or if it has never left this process. A doubtful write is sent again only under the same request ID, and one that has none is not.
//
// No refusal after doubt. A refusal speaks only of the attempt that drew it, while the caller takes it for the whole request. So a doubtful
// write ends with its stored reply, or else with an [UnknownError]. Every other ending goes through Client.finishUnanswered, which sees to that.
//
// Order within a stream's partition. Its requests in flight are all on one connection, where the node keeps their order. Each names the first
// of them in TALLOW AFTER, so that the node refuses it if it has refused an earlier one, even when the client never hears of that.
// A limit that stops a first attempt as it is applied lets later writes pass. So each resend is announced: it gets such a refusal
// again, and nothing passes it when it is refused, since a delayed first attempt could then run out of turn. And a
// write waits for earlier reads, since a read that is sent again must not see it. pin.go spares short reads that wait, and early.go and
// unread.go keep the order around long replies. handovers.go keeps a job from being pushed without its data.
//
// Package testing/clientsim checks these against a model of the nodes, and breaks them one at a time.
//
// # What it does not do
//
// It never sends a request again for silence alone. That would be simpler, but a primary that is silent because it is overloaded would then
// get everything twice. Instead it asks a backup who the primary is, and resends only if that has changed. For the same reason, retries after
// an overload have a budget (overload.go), and in a long outage one canary request tries for all that wait (outage.go).
//
// # Pops
//
// A pop's reply may be the only copy of what it removed, so giving one up in doubt would lose data. A pop therefore outlasts its timeout while
// a node may be running it, and one that can't be sent again is resolved: the client finds out under its ID whether it has run (resolve.go).
//
// # At a gateway
//
// A gateway's requests are "forwarded". Their client may have no request ID, and will send a write again if it hears nothing for long. So the
// gateway can end a request's time early, and the driver then asks the node to refuse it, which often turns doubt into a refusal (expiry.go).
// preflight.go, provisional.go and poporder.go protect such a client's pops.
//
// # At an edge
//
// An edge is a gateway inside a node. The Go client sends a hot slot's requests to one (edges.go), which forwards each run as a stream.
//
// # Work that no queue sends
//
// Package coordinator decides what a block across slots sends, and its steps are requests like any other (across.go, steps.go, throttle.go).
// A blocking command waits at its primary on a connection of its own (blocking.go, sidelink.go). Both keep their place in a stream
// by placeholders (place.go). A reply that is too long to send whole is fetched in pieces (long.go, resume.go).
//
// # Locking
//
// One mutex, Client.mu, guards the queues, connections and routes. Nothing blocks while it is held. A request that ends is put on a list,
// whose callbacks Client.unlock runs once it has released the mutex. One timer serves all requests (review.go), and an idle connection
// has no goroutine or buffer.
package driver
