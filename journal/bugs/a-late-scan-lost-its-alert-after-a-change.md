# A late scan lost its alert after a change

**Found by** an independent, model-written test of changes to running programs.

**How it showed.** An alert that waits until each pickup's `due` ran on a stream with a lateness. A comment was edited, or a table replaced. A pickup from just before that came late, and counted. Its alert never came.

**Cause.** A late fact belongs to the version in whose stretch its own clock lies. `EndlessRuns` asked for the old version's last wait as soon as the depots had closed that stretch, but its late facts are recorded for one lateness more. So the run ended before their deadlines.

**Fix.** The question reads through the last time at which such a fact can be recorded, and the run ends no sooner.

**Test.** `EndlessRunsTest.itWaitsForTheLateFactsOfItsStretch`.

**Cost.** Such an old version runs for at least one lateness after the change.
