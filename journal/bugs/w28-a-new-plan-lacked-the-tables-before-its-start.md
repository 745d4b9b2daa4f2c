# A plan that was made again lacked the tables before its start

**How it showed.** A table shortened a wait from ten hours to two. A program that an early planner had started two hours later gave one alert of four, also after the upgrade.

**Cause.** [An untrusted plan is made again](../an-untrusted-plan-never-runs.md), but as one run. The rows that the earlier table was waiting on need a run of their own. If the one run came out the same, nothing happened at all.

**Fix.** An untrusted first version that reads a later table never runs. The program's versions are made again from its saved progress, as for a deployment, under new numbers. If that needs expired facts, it stays suspended.
Rows that its `progress` had already passed cannot come. Use `ask` for those.

**Test.** `StartAfterTableTest.theyComeToAProgramThatAnEarlierBuildPlanned`, and a mutant.
