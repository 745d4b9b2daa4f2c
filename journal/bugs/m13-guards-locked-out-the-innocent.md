# M13: grants, guesses and caps locked out those who had done nothing wrong

**Found by** an independent, model-written test of roles, guesses and caps.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A grant closed a program that did not read the relation | A function in the head of a module's rule counted as a relation that the rule defines | Only a head's outermost names count | `OutsideRelationsTest` |
| A refused question used up 990 guesses | They were charged before it was planned | They are charged just before it runs. A deploy under a taken name is refused first too | `QuestionsTest#onlyAQuestionThatRunsIsChargedItsGuesses` |
| One user's guesses left none for others | The catalog's room for fingerprints was a limit for all together | It forgets the oldest of whoever has most, and keeps the count | `LateCapTest#onePersonsGuessesLeaveRoomForAnothers` |
| A cap suspended a program for a module's unused rule | Every linked rule was examined | Only those beneath an output are | `GuessesTest#aRuleThatNoOutputDependsOnLearnsNothing` |
| A question drew all of the fleet's cap | The last quarter was kept only while a program was critical, and each depot checked that by itself | It is always kept, and the catalog refuses a draw on it | `LedgerTest#theLastQuarterOfTheFleetsCapIsKeptBeforeAnyProgramIsCritical` |

We first meant to remember only each person's first 1,000 guesses. But a running program's constants would then be charged again at every check of the caps.

**Cost.** A fleet with no critical program can use only three quarters of its cap.
