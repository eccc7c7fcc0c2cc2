# V9: gaps in the chart and the manual

## The chart, and the source's user

**Found by** the review of c65b260, by reading.

| fault | fix | test |
| --- | --- | --- |
| The chart had no value for a gateway's own user | `gateway.user`, with its password in the Secret | `TestChartFollowsItsValues` |
| Kubernetes replaces gateways while nodes are still old. A new gateway works with those, but can't withdraw a pop there, and no longer pushes it back | The chart's gateways have `--await-upgrade`, and listen only at their own level. That is no default, since a node that is down holds the level back, and only a Deployment keeps the old gateways running | `TestGatewayCanAwaitTheUpgradeOfItsNodes` |
| `survives_zone_loss` passed over a controller that shares no host name with a node, which is every pod. So it was true with all of them in one zone | Controllers take `--zone`, and the chart sets it. An unknown zone now makes it false, with that reason | `TestStatusSaysWhetherAZoneMayBeLost` |
| The manual omitted `SELECT` from what the source's user needs | It is listed | |
