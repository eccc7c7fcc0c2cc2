# An old plain write starts only while its client is seen

A client without request IDs that gives up sends its write again, or goes on to write newer data. So its first copy must not start late.
Release 0.5.0 dropped such a write 0.9 s after its arrival, if it knew of a hang-up. That rule failed three ways:

- It took the lack of a hang-up for a client. But a hang-up [waits behind a full socket](bugs/hang-up-behind-a-full-socket.md).
- It took every hang-up for leaving, and so [dropped the writes of a client that still read](bugs/half-closed-client.md).
- It was asked when a write was read, and [not when it was logged](bugs/write-starts-after-a-pause.md).

## What counts as a sign

A socket that has had room for a round trip, a reply that has drawn no reset in a round trip, output that waits for the client, and [over 8 MiB of new input](bugs/bulk-load-is-refused.md) (`front/presence`). A round trip is taken to be 100 ms.

| a stalled connection with a full socket could | why, or why not |
| --- | --- |
| Refuse its old writes | A bulk load would get errors at each stall of a second |
| Read ahead at once | Overload would no longer push back |
| Send a byte to draw a reset | The protocol has no such byte, and a reply's first is not known yet |
| **Read ahead after a stall of 250 ms, or 50 ms behind a pop, and refuse only without memory** (chosen) | A pipeline that moves needs neither, since its replies are the sign |

The first version also gave up after looking for 0.9 s. On a starved machine that refused a client which was still sending an ordinary pipeline. Now only a lack of memory ends a look, and twenty looks that find the socket empty count as a sign.

## Who asks

The primary does, as it logs (`call.Lease`). A write within its 0.9 s needs nothing more, so the usual path only reads a clock, and one with a request ID at a node not even that.
An older one is held until its lease is renewed. A node's event loop does so on demand, after a look at the socket. A gateway sends `TALLOW LEASE` behind its cancels, every 100 ms while a link has such writes.

| other design, judged by reasoning | why not |
| --- | --- |
| Refuse at the log, and let the gateway send it again | In a queue of over 0.9 s, each write would go to the back for ever |
| Ask the gateway about each old write | A round trip for each of thousands |
| Renew when the link has been read dry | It misses a delay in the network, and a gateway that is paused |

A renewal is dated by the gateway's timer before the last, since the last may be its first step after a pause. A slow link gets more time, by the shorter of two round trips in a row. One alone is often the very stall that the lease must not outlast.
Nodes hold writes for a gateway's lease from feature level 7, and only on links that have sent one.

## What is left

A write can start up to 0.25 s after a cancel or the last reply, and a round trip more on a slow link. No design gets below a round trip, since a client may leave while any message is on its way.
A hang-up that is hidden counts only once there has been no sign for 0.9 s.

## Cost

Three alternating runs against 0.5.0, on a machine with a load of over 300, in commands a second:

| | 0.5.0 | now |
| --- | --- | --- |
| `SET`, 16 deep, at a gateway | 58,000, 50,000, 59,000 | 49,000, 60,000, 74,000 |
| The same at a node | 119,000, 105,000, 126,000 | 102,000, 145,000, 105,000 |
| `SET` of 100 KB at a gateway | 750, 550, 830 | 590, 630, 680 |
| Pairs of a half-closed client that ran, of 1,000 | 56, 67, 90 | all, each time |
