# X2, X4: long symbols and unread audits ended a small depot

**Found by** a model that wrote none of the fixes, and [tried variants of them from outside](variants-tried-from-outside.md).

**How it showed.** A few programs and questions of one analyst that made symbols of 1.5 MB ended the owners of both depots, with 96 MiB of heap. With 64 MiB, symbols of 250 KB were enough.
And 300 audits that a scanner did not read ended its depot's owner, once the log had several large entries.

**Causes.** Heap dumps showed four.
- A depot's young generation could take 32 MiB whatever the heap. What lives on cannot use that part, so a node of 64 MiB had about half of the heap that its limits are shares of.
- A token was as long as a program liked, and any depot may be asked to disclose it, however small. The request for a row had all its tokens, a depot queued 8 MiB of requests, and `Blinder` kept buffers for the longest that it had met.
- A symbol could have 2 MiB even where that was over a forty-eighth of the heap.
- An audit kept its last page after it had stopped counting it, while it waited for its turn to read the next. The exchange held the ended thread, and that its task.

**Fix.** The young generation takes an eighth of a small heap. A computed blinded value may have 256 KiB, the tokens of a row are asked for 256 KiB at a time, and the queue follows the heap. The least limit on a symbol is 1 MiB. A writer's task lets go of what it wrote from.

**Tests.** `LongBlindedValuesTest`, `YoungGenerationTest` and `LongRepliesIT`. On real processes, the attacks above then ended no node.

**Cost.** A program that sends a longer blinded symbol is suspended; no fact's value is a quarter as long. A row with over 256 KiB of tokens takes more round trips. Depots of under 256 MiB collect more often, from their next `up`. None of that was timed.
The memory of a program that has been suspended is still freed only at its next turn, so the margin on such heaps stays thin.

**Attempts to break it.** By reading: a stored symbol has at most 64 KiB, so only a rule that joins five of the longest meets the bound, and an extract that programs share never blinds a row of over 1 KiB, so it cannot suspend another's program. A depot with the default heap has the same young generation as before.
`LongRepliesIT` now expects 1 MiB where it expected 2. It sends the same symbol and demands the same suspension with an exact limit, so it is as strict.
