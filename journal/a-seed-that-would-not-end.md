# A seed that would not end

## The problem
A campaign of 8,500 seeds did not finish in four tries, and said nothing of why. We feared a livelock between nodes.
Running it with a watch on each thread found one seed, 1478268, inside the compiler. Its cluster took an ordinary 23,085 steps.

Two things multiplied. Its program has a cycle through `bucket(t, 5ms)`, `bucket(t, 4ms)` and `tick(2ms)`, and each lap nests the
buckets of a need once more, up to eleven deep. Such chains can seldom be compared, so 30 needs of 8 bounds piled up, and each
new one was compared with all. One compilation took 14 s. And the simulator's judge compiled the program again for each answer
that came after a `progress`. The seed took 360 s; with the judge's plan kept, 47 s.

The first is the product's fault: every node would have compiled that program for as long. Among 12,000 random programs
one more took 23 s, with chains as deep inside single rules.

## Options
Times are of one cold compilation of each of the two programs, on a shared machine.

| | the cycle | the single rules |
| --- | --- | --- |
| as it was | 14 s | 23 s (warm) |
| hash only a chain's outermost bucket | 14 s | 19 s |
| at most 4 buckets in any bound | 1.2 s | 0.14 s (warm) |
| at most 4 from a cycle's second lap on | 1.8 s | 18 s (warm) |
| that, and at most 8 anywhere (with the cheap hash, and a load of 36) | 3.7 s | 4.2 s |

The profile pointed at hashing, and that was a wrong guess. Four everywhere was the fastest, but `BoundsProperties` rightly
objected: a comparison of two chains of four must stay exact. So we took the last, without the hash. A bucket that is given up
becomes the line above it, so a need can only grow, by less than that bucket's width.

The analyzer's work is still bounded by many local limits and by no one budget. Seconds remain possible.

## So that it cannot hide again
A seed now fails, by its number, after ten million steps and a million more for each depot (the busiest of the 8,500 took 430,000),
or in a campaign after two minutes of real time, with the place where it was. Steps alone would not have caught this one.
