// Package client is Tallow's Go client. It routes each command to its partition's
// primary, pipelines everything on shared connections, and gives every write
// a request ID, so that it can retry across a failover without repeating anything.
//
//	c, err := client.Dial(ctx, client.Options{Seeds: []string{"10.0.0.1:6379"}})
//	score, err := c.Once(id).ZIncrBy(ctx, "season:7", 25, "alice")
//
// # Errors
//
// A write that fails with [ErrUnknown] may or may not take effect. After any other
// error, the call has changed nothing and never will.
//
// # Order
//
// Calls that overlap are concurrent: Send passes on those to one partition in the order submitted,
// but a retry may change the order of their effects. Within a [Client.Stream] or a [Client.Pipeline],
// requests to one partition take effect in order across retries too, though a write that ends in
// [ErrUnknown] may take effect at any later time. In a Stream, a write waits for all earlier reads of its partition,
// so that a retried read can't see it. A push, script or message waits for the earlier writes of its own partition,
// and fails if a limit has stopped one.
//
// # Cost
//
// An idle connection has no goroutine and no buffer, and an idle Client has no timer.
// A request costs no goroutine or timer of its own, and its memory is pooled.
//
// # Retries
//
// The client dates its own request IDs by the cluster's time, so its machine's clock doesn't matter. It never changes an ID of
// yours. When a request of a Stream or Pipeline times out or is cancelled, those behind it to that partition fail too. A later
// Send may pass a blocking command, once that has found nothing. Send reports a command that is too long before it returns, so
// that stops nothing.
//
// A pop that has been sent outlasts its context, by Options.Timeout at most: if it has run, the call returns its element. Only in
// a longer outage does it end with ErrUnknown. That holds for a block across slots too, and for any script that may write. While a node looks up a function, other calls on that connection wait.
//
// # Tracing
//
// For a pipeline, a [Hook] gets the first error. Subscriptions are not traced. A script's first Eval may show as a failed
// EVALSHA, and then an EVAL.
package client
