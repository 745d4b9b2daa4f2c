# An added rule stood in for an edited one

**What happened.** An edit gave a rule other witnesses while pickups were open whose facts had expired, and added a rule with the old ones. It passed, and the edited rule gave no row for those pickups. No release has it.

**Cause.** `TakeOver` counted the rules that could go on with the open waits, over all outputs. The added rule made up the number.

**Fix.** Nothing tells an edited rule from an added one, so neither is guessed at. Each rule that may owe the waits' output a row for their facts must wait as some old rule of that output did (`RuleWait.follows`).
That also covers a rule that now counts, joins a second fact, waits for a fixed time, or does not wait at all. And the rules are counted for each output by itself.

**What it costs.** Adding a rule with other witnesses to an output is now refused while that output has a wait open on an expired fact. The new rule could not be decided for that fact.

**Tests.** `WaitsOnExpiredFactsTest.aRuleWithTheOldWitnessesDoesNotStandInForTheEditedOne` and `norDoesOneOfAnotherOutput`. Both failed first.
