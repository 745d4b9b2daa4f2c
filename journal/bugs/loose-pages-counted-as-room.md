# Loosely filled pages counted as room, so a silent depot cost a program

**Found by** `CrowdedPaceTest#norDoesItSuspendOneThatWasCrowdedBefore`, once the checksums of [spilled pages](w35-damaged-scratch-pages-became-answers.md) counted as heap.

**How it showed.** A program whose disk was full was suspended while it waited for a silent depot, instead of holding the other depot back.

**Cause.** We suspected the checksums, but they only used up a margin. A lane is full 4 MiB below its limit, less the pages that its programs have emptied and will fill again. Every byte of a page that held nothing counted as emptied,
also the free slots of a growing hash table. A trace showed the depot stopped at 5.5 MiB instead of 4.25, and the weight then passed the limit of 8.25, mostly by more pages that held nothing.

**Fix.** A program has emptied no more than it has shrunk from its largest size.

**Test.** The same one, unchanged.
