# A step went on before its verdict was written

**How it showed.** `SamplingWatchdogTest.soIsAStepThatTakesTheMemoryAtOnce` failed once on a busy machine: a restarted watchdog did not know of the verdict.

**Found by** a run of all the tests.

**The cause,** by reading. The sampler and the step's own thread can both find a step guilty. The second saw the verdict in memory, and went on while the first was still writing it. A node that ended then would have run the program again.

**The fix.** The second caller waits until the file is written.

**The test.** That same one, which fails only if the two threads meet. No test forces that.

**What it cost.** Nothing.
