# Arithmetic is taken for monotone only where intervals prove it

**Problem.** `m = max x : { ... }, m + 1h > 5` streamed an answer for a due of 10. A later due of 2^63 - 1 wraps the sum round, so the
model has no such answer. The analyzer reasoned over the integers, and the engine computes in 64 bits. Reading the code showed four relatives:

- Needs had the same fault. With `k = h * 2, u <= t + k` inside a negation, the rule wraps `k` but the need did not, so the answer could be sealed early.
- Waits saturated at each step, which is no upper bound once a saturated value is divided or subtracted.
- NaN won every `min` and `max`, so it could undo even `max x > 5`.
- `AlignWindows` dropped `t < w + 1h`, which fails in the last window before 2^63.

**Options** (reasoned, not measured).

1. Make arithmetic saturate. Every threshold would be monotone, but programs would no longer mean what they do in Soufflé.
2. Stream only a bare `result > limit`. It is simple, but it refuses `hi - lo > 1h` over clocks and `100 * count > h`, which are safe, and it does nothing for needs.
3. Work out an interval for each integer, and trust arithmetic only where it cannot leave 64 bits in the harmful direction.

**Chosen: 3** (`ValueRanges`). Clocks lie within 2^53 of 1970, which depots already enforced and `eval` now does. A count is below 2^48.
Comparisons with constants narrow any other value. Where a need's term may wrap, it is marked `WRAPPING`: the analysis treats it as an unknown
number, and the engine computes it as the rule does. So `u - t <= h * 1h` is still accepted for any `h`. The rest of a wait is computed exactly (`WaitTime`).
The aggregates `min` and `max` now pass over NaN, so a bare threshold on floats streams.

**The price.** `m - t > 1h` with `m` the greatest `due` no longer streams, and without a time bound it is refused. The diagnostic suggests `m > t + 1h`.

**A wrong guess.** I first gave a point's body no ranges for its outer variables. `w = bucket(t, 1h)` is a `number` unless it stands in a time column,
so `w - 1h` inside the braces became opaque, and a need that was `w - 1ms` became a longer formula. Points now take their ranges from the rule.

**Two smaller decisions.** A threshold streams whenever its tuples can reach an output without passing a point that waits. One that only a negation
reads still waits, since no subscriber can tell and depots can then send their shares. And the nested witness that lost rows is refused, as Soufflé
refuses it: it can be read as a witness or as an outer variable, and neither reading is plainly the one meant.

**How it is tested.** `RandomCases.extreme` draws values near 2^63, infinities, NaN, text outside ASCII, arithmetic in bounds and thresholds, and aggregates
as arguments. It is a separate mode, so the seeds of the simulator did not move.
