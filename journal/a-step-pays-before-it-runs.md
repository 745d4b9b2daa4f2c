# A step of the engine pays before it runs, and a pattern is sized before it is compiled

**The problem.** The engine pauses between probes, and took whatever lay between two probes to be cheap. One such step could compile a pattern of
a billion instructions, search 4 MiB in quadratic time, or make a thousand symbols of 16 MiB.

**The options.** Text operations could become resumable, which means our own matcher in place of RE2J. Symbols could be limited to a few KiB,
which changes what programs mean and still leaves a long body unbounded. We chose to charge in advance: `Machine.charge` takes the worst-case cost, and
stops the program if that would overdraw its fuel by more than 2 million. A stopped program is suspended, so no answer changes.

**Patterns.** The old estimate looked for `){n}`, which `\Q\E` or `(?s)` between the two defeats. `PatternSize` follows RE2's grammar instead, and a
test holds it above RE2J's own count for random patterns. Measuring RE2J 1.8 showed three more costs than the size:

| pattern | cost |
| --- | --- |
| `(?i)` with a letter from U+1C80 to U+1C88 | the cases of these nine form no cycle, and RE2J follows them until they do |
| `\pL\|` 490 times | 320 ms to compile, for 5 instructions |
| `((a?){1000}){3}` | overflows a stack of 1 MiB when it matches |

So the limit fell from 100,000 to 5,000, and classes count towards it. A match is charged its worst case, the subject's length times the pattern's size.
That overcharges most matches, but RE2J does not say how many threads it had.

**Relatives that we found by reading.**

- Hashes were public, so a program could compute rows that all collide. Tables are now keyed with a secret for each process, and memos have keys that compare.
- The search for a need's depots had 100 million steps that could not pause. It has 5 million.
- A restore computed the static-only relations again without a pause, which could take the whole work quota. Costly ones are now saved.
- The constants of a deleted extract stayed in a depot's dictionary for good.
- Compiled queries were not weighed. A source of 2.7 KB made engines of 5 MB.
