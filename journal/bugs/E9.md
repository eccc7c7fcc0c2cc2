# E9: readiness and blame

Found by a tester.

| fault | cause | fix |
| --- | --- | --- |
| HEALTHY while both backups' disks hung | Only the log's syncs on a primary were timed | Any hung read or sync is a problem in status, and fails `/readyz` (D5) |
| `/readyz` 200 on a node that is cut off | It went by the node's last map, however old | 503 after 3 s without the controllers, while one of the node's partitions does not serve, while it is barred for its password or certificate, or while its own requests have stalled, as behind hung backups |
| Status blamed the good controllers for a foreign one | With no leader it kept whichever view came last | It keeps the view that hears most others, and says when the absent one is in fact running |

**Cost.** With all controllers down every node is unready, though it serves. A load balancer should use `/healthz`.

**Tests.** `TestANodeThatIsLeftAloneIsNotReady`, `TestForeignControllerIsBlamedWhicheverAnswersLast`.
