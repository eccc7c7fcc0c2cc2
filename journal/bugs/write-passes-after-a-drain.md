# A write passed a refused one after a drain

**Found by** a reader of the tests' history (a model), who found the exemption in the simulator's check.

**How it showed.** A drain ended in the middle of a `TALLOW PIPELINE`. The rest of that pipeline was refused, and a write in the same packet ran.

**Cause.** The drain's end was put at the end of the declared pipeline, so nothing counted as following its last refusals.

**Fix.** A drain ends at the last command that it has refused. The rest of the pipeline is refused as usual, and holds back what follows it.

**Cost.** Such a connection may need a second drain, 250 ms later.

**Test.** The pipeline's simulator, without the exemption. It failed in 5 of 1,000 seeds before.
