# C2: `tallow dev` with only a password gave its data to `tallow backup`

Found by a tester. With no secret, the cluster's ports on loopback asked for nothing.

**Fix.** The password takes the secret's place there. Admin commands then need it too.

**Test.** `TestPasswordAloneGuardsTheClusterPorts`.
