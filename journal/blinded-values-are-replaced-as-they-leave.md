# Blinded values are replaced by tokens as they leave a depot

**The problem.** `missing` sent the parcel number of every scan in the clear, and the tally nodes kept a day of them. The alert needs only equality of parcels across depots.
Programs had to stay as they were written, with the same needs and nearly the same cost.

## What a token is

| option | for and against |
| --- | --- |
| a keyed hash of 64 bits | It would fit one word. Among 100 million keys two collide with a chance of 1 in 4,000 a day, a collision hides an alert, and nobody can get the value back |
| format-preserving encryption (FF1) | It would keep a barcode's packed size. The JDK lacks it, it takes ten rounds of AES, and it shows each value's format |
| AES-SIV for every value | One standard mode, but a barcode would take 32 bytes, and it needs a library |
| **one AES block, and AES-KWP for longer values** | Both are in the JDK. Values of up to 15 bytes, or of 20 letters and digits, fit the block. The two kinds differ in length, so no two values share a token |

Only the last was built. In a tuple a token is a symbol that starts with a byte that UTF-8 never has. We also thought of 19 bytes of seven bits, which would pass as text everywhere.
That is the danger: a token that reached a subscriber would look like a value. With the mark, `Values.decode` gives a `Token`, and code that expected text fails loudly.

The JDK's key wrap threw `ArrayIndexOutOfBoundsException` when it was given offsets into larger arrays. It now gets whole arrays.

## Where values become tokens

A functor `blind(p)` in the depots' steps would have given every engine the key, and every planner pass a new kind of term. Instead the finished plan marks the columns that hold blinded
values, and the three places where tuples leave replace them, before routing. A depot's own joins, guards and filters of the log still see values.

The shards could have been given tokens for a program's constants, which would have needed no rewrites at all. But a twin would then wait for some depot before it could start a program,
and its disk would pair each constant with its token.

## What the planner does

It plans as before, marks the columns, and checks the result with `TokenCheck`. Three passes that move work to the shards first ask whether it can be done on tokens. That alone passes
Northgate's 11 programs, the benchmark's 66 shapes and its 20 variants. Only if the check fails is the program rewritten and planned again, so ordinary programs keep their plans.

- `PushValueTests` copies a relation with the test inside, down to the stream.
- `MatchListedValues` is for `watched(p), tick(1h, w), !seen(p, w)`, where the shard has a constant and no token for it. The depots report which entry of the list they saw.
- `SplitMixedRelation` is for a recursion that starts from a constant.

Of 2,500 random programs, blinding refuses 229, and the 2,126 that ran kept every promise. Of the refusals that we read, many test an outer parcel inside a negation that has no atom with it.
A flag from the depot could solve that, and we left it. Others showed a bug, now fixed: a recursion brought the same test round again, so each round made a new copy.

A number that is computed from a blinded value is refused if it leaves, and a symbol becomes a token. Selections cannot be stopped from spelling a value out, since ten rules for each digit do it with
nothing but constants. The documents say so.

## The cliff that we did not see coming

With the first planner every shape compiled and gave right answers, but `stuck` lost its arrangement. Its `substr(p, 0, 2) = "NG"` had been tested on the shard, and now its candidates, which are nearly all scans,
were sent and kept for each copy of the program. On a rig of 12 depots that took 220 MB a copy, which would be about 50 GB a twin at the full size.

| option | cost |
| --- | --- |
| an arrangement that is guarded by the test | a second copy of nearly all scans |
| send the rows that fail the test, and negate them | small here, but the planner cannot know which side is small |
| test the disclosed answers | discloses parcels that are in no answer |
| **a flag in each row, which the depot computes** | one more small column, for all programs with that test |

Flags are computed outside any budget, so they are limited to `substr` and `!=` against a constant, and to eight an arrangement. `bag_mates` needs none: its `q != "X"` compares two tokens, since another atom matches "X".
All 97 programs now read the same arrangements with and without blinding.

## What it costs

These are CPU times on a busy machine, for `missing` alone: the median and range of three runs at f31480be.

| | in the clear | blinded |
| --- | ---: | ---: |
| a twin, ns a fact (`SharingCosts … missing 1 6000000 36`) | 579 (566–580) | 559 (510–569) |
| its arrangement of 4.2 million rows, MiB | 86 | 96 |
| a key's entry, bytes (from the layout) | 18 | 24 |
| a depot's backfill, ns a fact (`FeedCost d d001 8 missing 0`) | 487 (480–564) | 783 (757–818) |
| bytes sent for each fact, to both twins | 16.3 | 27.6 |
| a depot's live feed, µs a second | 313 (303–314) | 305 (298–316) |
| bytes sent in each live second | 818 | 978 |

We had guessed that a token would cost a twin time, as a barcode packs so well. It does not: arrangements already kept keys in a table, and a token needs no unpacking to be compared.
A depot's backfill misses the target of a quarter more. Depots run only the quick compiler, which does not use the processor's AES instructions: a block takes 114 ns there, and 15 with the optimizing one.
Encrypting many blocks in one call took 96 ns each, which did not pay for the change. Taking a fact costs a pair about 6,000 ns, so in all this adds about 5% for each lane.

## The offsite limit

The limit is checked on the plan's lifetimes. The hard part is which tables stand for single facts. Counting every table that is not an aggregate would refuse the set of routes ever seen.
So a table counts if a column comes from a blinded value, the parcel, or an unrounded time. A bucketed row is measured from the start of its bucket, or a weekly count of parcels would pass with no lag at all.

RocksDB keeps deleted rows until it happens to compact them. So under a limit a tally node compacts its whole store 24 times within that limit. We have not measured that at the full size.
