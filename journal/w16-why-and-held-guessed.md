# W16: `why` and `held` guessed

| how it showed | cause | fix |
| --- | --- | --- |
| `refuted`, of a row that the version in force then gave | `Why` probed only the newest version | It probes each version that `progress` has not passed, and rules a row out only if all do |
| `refuted`, while a silent depot held the real candidate | It asked who could hold a candidate only if it saw none | It asks always, and says `waiting` |
| `refuted`, of a row with no time that a later tick gave | The next tick stood for all later ones | It says 422, and asks for more columns |
| `held` showed a count without a depot's share, as complete | A depot keeps what it decides by itself until it closes | The reply is `incomplete` if the plan decides at the depots and one of them is behind |

**Tests.** Three in `QuestionsTest`, and `HeldTest.aCountThatLacksADepotsShareIsNotCalledComplete`.

**Cost.** One more probe for each version that still runs. The 422 above, and a 503 if an earlier version derives the row perhaps only after its end. Under a wall clock, `held` is often `incomplete` for a program that counts at the depots.
