# Programs written from the reference

**The problem.** Random programs show that answers are right and never early. They cannot show that a program which
*ought* to be accepted is, or that a need is the least, because the generator knows only the spellings that its author
thought of. So we wrote programs from the specification alone, over a schema unlike Northgate's, and worked out by a model
each refusal, answer and need. They are in `oracle/src/test/resources/language`; `WrittenCasesTest` runs each at every
answer's need and 1 ms before it, on files and on two shards.

The first 212 were written before reading the compiler, and 13 failed. The next 64 aimed at what the code suggested, and
7 failed. None gave a wrong answer, let a private value out, or waited too long; the overflow below was found by reading. Once, by script, the 242 that existed then
were also put to a real fleet of three depots and two shards, where each was accepted or refused alike. The rows and `needs` of
those accepted were as expected, up to a close of 4 s (those that read a late stream were not compared).

## What was wrong

| found | now |
| --- | --- |
| `n * 10 >= 20`, `to_float(n) > 1.5`, `gap = hi - lo, gap > k`, and a count that one branch of a `;` ignores were refused as unbounded | `Trend` says which way a term moves as the aggregate grows, and a threshold is any comparison that it shows to last |
| `u + h <= t` has the need `t - h`, but a huge `h` wraps round, and a fact after the need then refutes the answer | a sum or difference of times that overflows has no value, and is counted |
| a program could not name the schema's `.type`s, nor output a stream or a static relation | it can, unless the stream has a private column |
| `explain` of a chain of 3,000 rules took 7 s at the depots, and was stopped after 60 s on shards: a cubic search for where each rule runs | one pass for all rules; 3 s for either |
| `explain` said "by at" for a tick, and `bucket(day, 24h)` for `day` | the analyst's own names |
| `eval -D -` made a directory named `-` | it prints, as Soufflé does |

## Choices

**Thresholds.** We first solved `k * n >= limit` for `n`, with rounding. That was thirty lines for one more spelling. The
rewrite never needed the solved form, since it keeps the written test and lets the result range over its values on the way.
Direction is all that must be proved, and covers every spelling at once.

**Overflow** (reasoned, not measured). If all signed overflow had no value, the analysis would be sound without a
footnote, but `number` would not be Soufflé's, and `t * 2654435761 % 100`, a usual way to sample, would derive nothing. If
all of it wrapped, a "no limit" of 2^63 - 1 in a table could make an answer wrong. So sums of times are exact, and the rest wraps.
The footnote is smaller but still there: a clock that is kept in a `number` column, or multiplied, can wrap.

## Left as it is

- A limit that a static relation gives *inside* a point, or in a helper beneath it, is refused: the specification has only
  times bound outside, and a wait would have to carry a maximum over the table. In the first case the error now says what to move.
- A private column may not be matched against a static list, nor carried in a relation that needs several depots. The
  specification lists the allowed uses and refuses every other.
- A tick whose rule needs only `w - 1` is refused, as specified. That includes a state read `@ w`.
- A count that a head carries waits, even if all its readers only compare it.
- `eval` refuses a line with a column too many, because that is how a wrong file shows itself.

**Our own wrong guesses** were about half of the 20 failures. The most telling: `zone(d, _)` selects no depots and so means the
fleet, and two points that each name one depot are `depot`, not `group`.
