# W16: `why` and `held` guessed

**Found by** the review of 08e68a77.

| how it showed | cause | fix |
| --- | --- | --- |
| `refuted`, of a row that the version in force then gave | `Why` probed only the newest version | It probes each version that `progress` has not passed, and rules a row out only if all do |
| `refuted`, while a silent depot held the real candidate | It asked who could hold a candidate only if it saw none | It asks always, and says `waiting` |
| `refuted`, of a row with no time that a later tick gave | The next tick stood for all later ones | It says 422, and asks for more columns |
| `held` showed a count without a depot's share, as complete | A depot keeps what it decides by itself until it closes | The reply is `incomplete` if the plan decides at the depots and one of them is behind |

**Tests.** Three in `QuestionsTest`, and `HeldTest.aCountThatLacksADepotsShareIsNotCalledComplete`.

**Cost.** One more probe for each version that still runs. The 422 above, and a 503 if an earlier version derives the row perhaps only after its end. Under a wall clock, `held` is often `incomplete` for a program that counts at the depots.

## Attempts to break it

We read both for programs with several versions, and found three faults. `QuestionsAcrossVersionsTest` shows each.

- `held` showed one version's rows, also those beyond its end that would never come, left out the next version's, and called that complete. It now joins the versions that still owe answers, each within its time. With more than four it says `incomplete`.
- `why` said `no candidate` of a row with derivations on both sides of a replacement, while the log did not have it yet. The probe had met the earlier one first, and asked the old rules. If those rule it out, a second probe now looks for a later derivation.
- `why` said `derived` of a row that fell between two versions, and is no answer. It now gives 422 and says so, or 503 while the row may still be handed over.

A mutant undoes each of those three fixes, and its test fails.
