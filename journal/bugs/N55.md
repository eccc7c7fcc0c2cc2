# N55: an adapted redis-py hung for ever at a silent gateway

**Found by** a tester who paused the gateway, with default options. The other adapters gave up after 35 to 45 s.

**Cause.** The adapter watched only the wait for a reply. Its retry took a connection from the caller's pool, whose handshake has no timeout. In the blocking client, neither had a long write or the rest of a reply that had begun.

**Fix.** While the adapter takes a connection that has no `socket_timeout`, connecting makes one attempt of 5 s. The blocking client also lends the connection that timeout for the exchange, and gives it back as it was. A timeout in the pool's options would have been simpler, but would have ended quiet subscriptions. The asyncio client bounds the handshake from outside, since under a `socket_timeout` redis-py can swallow a cancellation.

Its tester then opened 8,000 connections at once, and most calls failed: the 5 s included the event loop's own queue. They are now counted in short sleeps, which a crowded loop stretches.

It also found that a long pipeline of the blocking client failed while a live gateway did not read it. The wait for room in the socket now checks the server, as the wait for a reply does. The first form of that used a selector, which never woke if another thread closed the pool. It now relies on the socket's own timeout.

**Cost.** The blocking client makes two more system calls for each round. The library's `retry` no longer applies to the adapter's connecting, so a wrong password fails at once. In asyncio, a credential provider shares the 5 s, which `socket_connect_timeout` extends. Commands that are left to the library, such as `PING`, still wait as the bare library does.

**Test.** `TestRedisPyEndsItsCalls`: "a silent handshake" and "a reply that stops halfway". Both also check that a subscription then gets no timeout. And "a handshake on a crowded event loop", and "a live server that stops reading".
