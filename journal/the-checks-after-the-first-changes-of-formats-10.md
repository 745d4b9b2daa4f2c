# The checks after the first changes of formats 10

All checks are model-written. Each ran once, on 32 cores.

## `bin/test`, in a fresh clone
| commit | beside it | result |
| --- | --- | --- |
| 69609730f | other work | Three mutants survived, [two of them](two-mutants-survived-and-their-tests-grew.md) because of their tests and one whose test was too weak. Seed 50000023 [ran out of time](bugs/a-tangled-catch-up-took-seconds-to-fall-back.md). All are mended |
| 2696c2f6c, with the record of mutants | nothing, after its first minute | passed in 9:59, where it had taken 31 to 57 minutes. 17 changed mutants ran |

All mutants ran at e1fc56f45, in 6 minutes on 24 cores. Only those two survived.

## The reproductions of known bugs
They ran at aa85f8543, without their controls. One small change to the product followed.

| kind | held | broken | no result |
| --- | ---: | ---: | ---: |
| wrong answers | 93 | 1 | 1 |
| losses | 48 | 0 | 0 |
| leaks | 31 | 0 | 0 |
| stalls and needless waits | 103 | 5 | 0 |
| lesser promises | 32 | 0 | 0 |

| script | why |
| --- | --- |
| a longer sliding window (W50) | It demands the rows of both lengths for one start. A report's key now keeps its first total |
| a version between two others (W4), with no result | It makes its versions by editing a comment, which makes none now |
| three of N41, and N44 | [open, with designs](waits-for-a-silent-depot-stay-until-a-join-has-several-sponsors.md) |
| a lookup at one depot while another is cut off (N52) | open |

The script of a second Kafka source holds only by a refusal of its times, unless `TALLYMARK_TIME_UNIT=ms` is set. It held with that too, on an earlier commit.

## Checks that are weaker than at eae64049a, and should be restored
The first three [have since been restored](trials-from-outside-of-lines-minima-and-the-judges.md#the-weaker-checks).

- During a silence, the simulator's `VersionShare` demands nothing of a version that began after an expiry, and no report of a later version, even once the old one has ended.
- `FakeNetwork`'s cuts by content meet a message that travels in pieces only as it arrives.
- The retry after many late variants is tested only with an `Idempotency-Key`. A scanner without one has 32 tries in place of 64.
- Nodes may differ in the `version` of a streamed row that two versions derive.

## Not run on these commits
The promise check on new seeds, the forgeries, each squeeze alone, the power cuts, `depot-model`, `differential`, a hundred depots, and a release outside the checkout.
