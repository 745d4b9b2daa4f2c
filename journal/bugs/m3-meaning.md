# M3: suspicions about the language, the engine and long lives

**Found by** the review of 08e68a77, as suspicions and smaller points.

| suspicion | verdict | test |
| --- | --- | --- |
| The filter on a version's tenure can halt the nodes, as a `start` did | Confirmed earlier by seed 303953, and fixed with [W1](w1-a-withheld-derivation-hid-a-later-one.md) | `SplitByTimeTest` |
| An excuse for answers after `progress` makes losses silent, so they should be counted | The excuse went with W1. Such an answer now suspends its program | `AnswersBeforeStartTest` |
| `why` looks at the next tick only | Fixed with W16 for rows with no time. [Confirmed and fixed](why-judged-by-the-next-tick.md) for the others | `QuestionsTest` |
| `where` refuses `2.3e+18` | Confirmed and fixed | `AnswerFilterTest` |
| `t + n * 1h` has no value where `m = n * 1h, x = t + m` wraps around | It is meant, and the reference now says so | `RandomProgramsTest` |
| Some small programs are refused as `too-large` | Dismissed: the limit is documented, and the same at every node | |
| A program that can be deployed is refused as `too-large` with a start or an end | Confirmed for 3 of 122 programs whose windows may have no end, and for none of 295 ordinary random ones. The fix for such waits had derived all bounds anew for each time. Times with the same undefined calls now share them, and those three fit. A program can still exceed the allowance, and is then refused with nothing changed | `LookBackTest` |
| `eval` ran out of time | Dismissed: it has no budget, as documented | |
| A cursor's ranges, the kinds of needs and a table's queue are not weighed | Fixed with [N19](n19-state-was-weighed-too-lightly.md) | `TrueWeightTest`, `ArrangedWeightTest` |
| Large groups of depots suspend a program once its table is large | Fixed with N19 | `LargeGroupTest` |
| Nobody had read the packages `token` and `files` | We read the ciphers, and the readers and writers of files, and found nothing | |
| The comparison over long lives has no floats | We compared arrangements with plain engines over a `float` and an `unsigned` column, in 555 trials. None differed | |
| Three seeds showed faults of the simulator | [Fixed](m4-three-faults-of-the-simulator.md) | |

**Cost.** None.
