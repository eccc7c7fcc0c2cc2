# A write passed a refused one after a drain

**Found by** a reader of the tests' history (a model), who found the exemption in the simulator's check.

**How it showed.** A drain ended in the middle of a `TALLOW PIPELINE`. The rest of that pipeline was refused, and a write in the same packet ran.

**Cause.** The drain's end was put at the end of the declared pipeline, so nothing counted as following its last refusals.

**Fix.** A drain ends at the last command that it has refused. The rest of the pipeline is refused as usual, and holds back what follows it. With that alone, one seed of 6,000 had a steady client whose every drain ended inside a pipeline, so that it was refused for good. To wait 50 ms for that end only moved the fault to other seeds. Now the drain goes on as the rest arrives, up to eight times. Once was too few, and to do so without end locked in the clients whose window was a multiple of their pipelines.

**Cost.** Commands that arrive along with that rest are refused too, whatever their partition.

**Test.** The pipeline's simulator, without the exemption. It failed in 5 of 1,000 seeds before. Of the first 30,000, seed 13355 fails the check of recovery. Its client writes four commands now and then, in pipelines of five, so each write has the rest of a refused pipeline. Rule 4 itself refuses that client until a write ends with a pipeline, which takes it four.
