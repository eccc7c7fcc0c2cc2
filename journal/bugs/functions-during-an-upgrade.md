# Functions gave `TRYAGAIN` until an upgrade had ended

**How it showed.** While a node of 0.4.0 led the partition that keeps the libraries, an upgraded node answered `FUNCTION` and `FCALL` with `TRYAGAIN`, after a wait. New commands should name the level that they need.

**Cause.** The node left that check to the partition, and the old node could not read the request.

**Fix.** The node checks the map's level first.

**Test.** `TestFunctionsNameTheLevelWhileAnOldNodeKeepsTheLibraries`.
