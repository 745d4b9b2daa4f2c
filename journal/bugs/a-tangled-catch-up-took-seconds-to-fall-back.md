# A tangled program's catch-up took seconds to fall back

**Found by** seed 50000023 in `LineSeedsTest`, which was still running after 120 s of its own CPU.

**Cause.** A catch-up falls back to a wide one if some output has over 512 ways to derive a row. That was found out output by output. So the tests of the first two outputs were written, for 3 s, and thrown away at the third.
The edit was also waiting for a depot on holiday, and each retry of the call planned it twice more.

**Fix.** `CatchUpRules` first counts the ways of every output, without writing them out.

| step | the seed, one run each on a busy machine |
| --- | --- |
| before | not ended after 200 s |
| list all outputs' ways first | not ended after 80 s |
| only count them | 44 s |

**What stays.** Nine tenths of those 44 s are still planning, since each retry of a change that gets 503 plans it afresh.
