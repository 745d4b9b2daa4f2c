# What a returning twin cost the other one

**Problem.** Losing a twin must delay no answer by more than 250 ms. Final answers met that, but streamed ones
took up to 540 ms, and we only suspected why. The benchmark gave one worst figure for a run, so it now writes the worst
of each second, which can be held against the nodes' profiles and the times of the faults.

**The loss cost nothing. The return did,** in three ways. (100 depots on separate machines, 55,560 facts/s.)
1. **The hub replayed its log in one piece.** One call ran for 600 ms, half of it evaluating and a third compressing,
   and acks waited 690 ms. The flow's window bounded it, but in compressed bytes. Turns are now bounded by the clock, and a
   replay that nobody waits for gets a quarter of the thread ([more](a-hub-with-3000-programs.md)).
2. **The live twin saved `reached` in one piece,** ten seconds after the other came back and before that had caught up: 280 ms.
   [Checkpoints are now written in slices](nothing-takes-as-long-as-the-state.md).
3. **The live twin waited for the returning node.** A program that floods its outbox is held while a receiver is behind,
   so that it cannot bury the others' answers. A node that has just come back is such a receiver, and at this rate `reached` is such a
   program. It stood still for 2.5 s in one run and 5.6 s in another. Now it is held only if *no* receiver is at the end.
   We found this by reading, from the one symptom that the other programs were on time, and it has not been seen since.

600 depots, 55,560 facts/s, one twin paused for 7 s and then the other killed for 8 s, subscribed at both. The same machines,
one run each. In ms, the worst of any answer, and in brackets the median of each second's worst.

| | final | streamed |
| --- | ---: | ---: |
| before (d67b0ff), one shard | 814 | 5,571 |
| with 2 and 3 and bounded turns (8ea1ab0), one shard | 503 | 538 |
| the same (2cc9328), four shards | 637 | 529 |
| with the quarter of a thread and a faster sieve, and owners spread over all machines | 334 | 308 |
| ed5ab42, without that sieve | 447 (236) | 185 (86) |
| 0765143 | 284 (136) | 251 (96) |
| 57fcc07, one shard | 442 (180) | 232 (93) |

The last is a delay of 262 ms, in the second of the kill, when all depots stalled at once. We suspect that their code for dialing again is cold, and have not shown it.

## Wrong guesses
- **"The new code is slower."** On these machines `missing` had a p50 of 183 ms where we had measured 94 the time before. The old
  commit, run on the same machines, had 192. Machines differ by a factor of two, and only runs on the same ones compare.
- **"The stalls of a second are the client's collector."** With 3,000 programs, acks stalled for 900 ms every few seconds, once
  during such a collection. A probe on each machine showed instead that every other machine was at 100%, at each change of the
  catalog. That found a real cost ([a hub with 3,000 programs](a-hub-with-3000-programs.md)), and a fault in our layout:
  with an even number of hosts, all owners land on half of them. All our earlier figures for a fleet were measured so.
