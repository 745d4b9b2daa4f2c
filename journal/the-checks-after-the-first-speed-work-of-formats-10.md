# The checks after the first speed work of formats 10

All checks are model-written. Each ran once, on 32 cores. The last change to the product before them was the guard of `apply --prune`.

## `bin/test`, in a fresh clone
| commit | beside it | result |
| --- | --- | --- |
| 8912f8a72 | much other work | Stopped before its simulations ended. `RestartIT` [took a node for paused too soon](bugs/a-test-took-a-node-for-paused-too-soon.md) |
| afc8ccbc2 | little | 12:23. Two tests failed: one [subscribed at every step](bugs/a-test-subscribed-at-every-step.md), and one of the console [found no list of versions](bugs/the-list-of-versions-closed-by-itself.md) |

## All 913 mutants, at 81fb1cd96
Four survived, since changes to the product had put a second guard or an earlier step before their tests. Each test has gained a case, and catches its mutant again.

| mutant | what hid it |
| --- | --- |
| founders begin a log though the catalog was lost | They now wait for the spare, which the test left down |
| a program sleeps while its candidates fall due; a cut overtakes candidates that are due | Every candidate is now sifted before its close |
| a repeated row opens a window that has been counted | The batch count drops a repeat whose first copy is still stored |

## The reproductions of known bugs, at 81fb1cd96
They ran without their controls, and 311 of 314 held. These did not:

| script | why |
| --- | --- |
| a longer sliding window (W50), and a version between two others (W4), which has no result | They contradict the definition of a change, [as before](the-checks-after-the-first-changes-of-formats-10.md) |
| a silent depot and no room (N41) | Open. [A design exists](waits-for-a-silent-depot-stay-until-a-join-has-several-sponsors.md) |

## Losses that are known, and came to light after the speed work had begun or just before
The speed work went on beside them, which was a judgement and no proof.

- [Rows that a suspended program had streamed](bugs/rows-streamed-before-a-suspension-go-with-the-last-tally-disk.md) go with the last tally disk. The promise check met that twice. Deriving them again means running the rules that were stopped, and may give other totals first.
- Two cases of [waits on expired facts](trials-from-outside-of-waits-pairs-answers-and-joins.md) are not handed over. They are in the known issues.

## Checks that are laxer than before
- `ChangeChecker` accepts any refusal while a wait on an expired fact is open. That was 18 of 88 changes.
- `OutOfRoomTest` looks 60 s later, and `FlowLawsTest` no longer demands a prompt reply to every second seal.
- One shape of `MinimaUpToDeadlinesTest` is a known bug: a wait for `due` at the depots bars changes once facts have expired.
- The changed tests of sites, joins and old plans have had no review by another writer.

## Not run on these commits
The promise check as a whole, the forgeries, each squeeze alone, `main-job`, `changes`, the scripts' controls, `bin/versus-flink`, a tenth of the full size, a hundred depots, and a release outside the checkout.
