# An edge and its primary sent a client to each other

**Found by** a tester who followed up leads (a model).

**How it showed.** The controllers were down, and an edge could not connect to its primary, which still reached the edge. A cluster client got about 400 redirects in 20 s, and no answer.

**Cause.** An edge that is cut off sends its clients to the primary, and counts on the controllers to close it. Without them, the primary dropped only the edges that did not answer its `PING`.

**Fix.** A primary that has not heard the controllers for 3 s redirects nobody to an edge. It still shows the edges, as the other nodes do.

**Cost.** In that time, a client that comes to the primary stays until it next fetches the slots.

**Test.** `TestPrimaryServesAllWhileTheControllersAreNotHeard`.
