# A replaced source served on while its controllers were down

**Found by** a reader of the journal's admitted limits (a model).

**How it showed.** A source loses its controllers, and its nodes go on serving. A switch is then refused, so the operator forces the promotion. The old nodes took writes, which were lost, and gave stale reads, although the successor could reach them all.

**Cause.** Only the controllers were told of a promotion.

**Fix.** From level 7, the successor also sends each old node a fence every second, until the controllers have answered. The node serves nothing, and gives no cut, until its map has the successor's term. The controllers have then heard too, so their role decides, and `forget` there undoes the replacement as before. A source that has been promoted again has that term already, and ignores the fence.

**Cost.** One connection a second to each address of an old source, until it answers or is forgotten. If the successor forgets it first, its fenced nodes need a restart, which their status says.

**Test.** `TestAPromotionWhileTheSourcesControllersAreDown`.

**What is left.** A node that is cut off from the successor can't tell a promotion from a standby that has died, and an absent standby must hold up no write.
