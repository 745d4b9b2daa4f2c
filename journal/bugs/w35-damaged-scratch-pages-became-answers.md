# W35: damaged scratch pages became final answers

**Found by** an independent, model-written test of the store, and a model's review of the design.

**How it showed.** Bits were flipped in one twin's spilled candidates, and false answers reached the subscriber. One bit in a depot's spool reported a delivered parcel missing.
The other twin is no help, since the answer log takes the union of their answers.

**Cause.** Scratch files end with the process, so they were treated as memory. But the system drops cold pages, and reads them back from the disk.

**Fix.** Engines, packed answers and the spool reach scratch only through `Page`, which checks each read against a checksum for every 256 bytes. A checkpoint reads through it too, so it cannot save damage.
`DamagedPage` goes up to the host, which starts the node's state machines again from the store, as after any error of the device.

- The checksums are on the heap. In the file, a write that the disk lost would leave an old line with its old, good checksum.
- They are sums of a hash of each word, not CRCs, so a write need not read its line, and cannot hide damage beside it.
- A depot could derive just the bad segment again. That would be a second path of recovery, which hardly ever runs.

**Test.** `PageTest`, and a case each in `EarlyPagesTest` and `SupervisorTest`.

**Cost.** A 64th of what has spilled stays on the heap, and counts against the memory quota or the spool's bound. State on the heap is read as before.
For 128 MiB of mapped, cached `Words`, in the thread's CPU time for a word, over three alternate runs on a busy machine:

| | before | after |
| --- | ---: | ---: |
| write, in order | 5 to 6 ns | 11 to 12 ns |
| read, in order | 2 to 3 ns | 42 to 43 ns |
| read, each depending on the last | 220 to 246 ns | 451 to 528 ns |

The cost for a whole scan was not measured: `FullWindow` fails at its start, and did so before this change.
