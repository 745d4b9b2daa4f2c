# A program is blamed while its node still lives, and never for a death

**The problem.** A node that a program had killed replayed the same facts after its restart, and died again. The engine's bounds prevent the
known cases, but there will be others. The node must come back without that program, and with all the rest.

**The options.**

- *Note the running program on disk before each slice.* That is a write for each millisecond of work.
- *Note it in a mapped page, and read that after a death.* It costs nothing, but it names whoever was running at a `kill -9`, or whoever asked
  for the last byte of a heap that another had filled. That is most often `missing`, since it is the busiest. Counting deaths only makes it rarer.
- *Catch `OutOfMemoryError`.* It has the same flaw, and nodes exit on that error because any thread may have met it.
- *Watch from another thread.* This was chosen. `SamplingWatchdog` reads the processor time and the allocation of a thread that stays in one
  step, and writes a verdict as soon as either is far past what the engine allows. How the node ends afterwards does not matter.

A broken invariant halts the node as before. It counts against the program only the second time within an hour, because once may be damage.

**The trial.** We removed the check on the size of patterns from a build, and deployed `((a{1000}){1000}){1000}` to depots with heaps of 2 GiB.
The verdict was written at 741 MiB, before the heap ran out. It named the shared extract. After a restart the program evaluated that extract alone,
was blamed at 756 MiB, and the depot died once more. We kept those two rounds: all extracts share one dictionary, so a failure there does not
yet show which program is at fault.

**A wrong guess.** The least allowance was 64 MiB, and in a long run of the fuzzer a depot with a heap of 256 MiB gave a verdict. A lawful step
of `cat` could allocate 183 MiB, most of it garbage. It now copies less, the allowance is 128 MiB, and the fuzzer holds every slice below that.
The same run still ends with a verdict, so `cat` was not the cause, or not the only one. It is among the known issues.

**What it cannot see.** A step that fills the heap within about 100 ms, or with one allocation, leaves no verdict.
