# N51: a pipeline said that it had not run, though some of its writes had

**Found by** a tester, with node-redis while one partition was down. `execAsPipeline` and a split `MSET` threw a plain `TRYAGAIN`.

**Cause.** In Node, callers share their rounds. A call counted as cut short only if one of its own requests had met the fault, and not if it followed another caller's.

**Fix** (`doubtOfCall`). A call is also cut short if its first failure only follows an earlier one.

**Test.** `TestRules`, "a pipeline that follows another caller's failure".
