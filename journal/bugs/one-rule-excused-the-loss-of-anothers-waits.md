# One rule's use for open waits excused the loss of another's

**What happened.** A program had a warning two hours before `due` and an alert at `due`. An edit gave the alert other witnesses, or a count, while pickups were open whose facts had expired.
Alone, that rule's edit is refused. Here it passed, and the alert's waits were dropped in silence: `TakeOver` asked only whether *some* new step could go on with the rows, and the warning could.

The opposite fault had the same cause. With one rule for `kg < 5` and one for `kg >= 5`, each was offered the other's rows, and lacked their `kg`. So every table was refused, for all its readers.

**The fix.** Rows count as taken only if the new plan has as many rules that could go on with them as the old one had. And a rule that lacks a column of some rows passes them over, if the old plan has made its very tests of that column, and so has its rows apart.
That is why the manual now speaks of the facts on which *a rule* was waiting.

**Wrong guesses.** We first counted steps. But a start divides each rule into two, so one remaining rule matched two old ones. Rules are now told apart by their heads and tests, without those against fixed times.
Then we asked for *one* old step with all those tests. The simulator's test passed, and a real fleet still refused: a catch-up has ways with one rule's tests and the other's, such as `kg < 5` and `kg >= 5`.

**Why no test saw it.** Each program with far deadlines had one such rule. And the chain checker excuses any refusal while a wait on an expired fact is open.

**Later.** [An added rule could still stand in for the edited one.](an-added-rule-stood-in-for-an-edited-one.md)
