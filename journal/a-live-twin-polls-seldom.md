# A live twin polls its programs seldom

## The problem
On 600 depots with 3,011 programs, a twin's own thread was 38% busy with 2,778 facts a second, and saturated for 100 ms after each close.

| part of that thread | share | what changed |
| --- | ---: | --- |
| showing new rows to resting programs, every 35 ms | 27% | at most every 125 ms, counted from the last poll of either kind |
| the same before each cut | 6% | not for a cut that only other shards have moved |
| asking resting programs what they await | 4% | only once their own cuts have moved |
| reviewing the arrangements | 4% | half as often |
| listing the files in use, three times a second | 4% | twice, from a list kept with each save |
| the depots' seals | 3% | a routine seal builds no map of arrangements |
| running programs; appending rows | 20%; 5% | nothing |

A poll costs a few cache misses for each of 3,000 readers, however few rows have come. So it is the number of polls that counts.

## The roofline
The floor that we estimated for live work is 5 µs a fact, and the target 15. `SharingCosts` polls once a close and has no flows, so it shows what no scheduling can save: 47 µs on a quiet machine, and 64 on a busy one.
Half of that was ten shapes, most of whose engines are handed 1% to 20% of all rows. The rest is flat: 60 shapes of under 1.5 µs each, and 6 µs of shared work. **The target is missed,** and only better plans can reach it.

## Measured
`bench --seed 29 --analysts 3000 --depots-named 600 --depots 12 --shards 2 --rate 28`, alternately on a quiet machine of 32 cores. With so few facts, nearly all is the fixed cost.
The builds also differ in plans and in the store, and the later one lacks the third row above. We did not time each change by itself.

| | before (a third run timed out) | after |
| --- | --- | --- |
| tally nodes, cores | 1.02, 0.91 | 0.70, 0.75, 0.66 |
| narrow programs, close to progress, p99 in ms | 96, 96 | 113, 99, 78 |

**The cost:** an answer that waits for no close now waits up to 125 ms for a poll, where it waited 35. With 100 programs that is 9 ms, where it was 6. The gain depends on the number of programs, not on their shapes.

## Not done
- Polling only at cuts would move all sifting behind the close, where answers wait for it.
- Appending the depots' small messages together could save at most 5% of the thread.
- Asking a program what it awaits as it comes to rest would find its state in the cache, but would ask ten times a second in place of two.
