# N5: two large bodies ended both members of a small depot

**Found by** the review of 08e68a77.

**How it showed.** With 64 to 128 MiB of heap, both members got 16 MiB at once, and ran out of heap.

**Cause.** Facts were counted by number. Their bytes are copied as they are forwarded, logged and replicated, and the peer's come as well.

**Fix.** The facts under way at one member may take a sixteenth of its heap.

**Test.** `LongRepliesIT.aDepotRefusesFactsThatItsHeapHasNoRoomToCopy`.

**Cost.** On a heap under 256 MiB the largest bodies get 413, and under about 800 MiB several at once get 429 sooner. Members with very different heaps are not covered.
