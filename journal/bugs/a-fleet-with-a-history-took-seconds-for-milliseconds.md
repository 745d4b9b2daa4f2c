# A fleet with a history took seconds for milliseconds

**Found by** a model-written trial of `--history` with a source's claim.

**How it showed.** After the load, a question with `through` in seconds ended with `done` and no rows. A `where`, a table and a fact's `due` in seconds were taken too.

**Cause.** `--history` founds a manual clock, under which HTTP takes any number. The load hands a depot to the wall clock only if no Kafka source closes it, so such a fleet stayed manual for good.

**Fix.** A fleet that was founded with `--history` reads times as on a wall clock, from its start.

Two messages were wrong there too. `depot clock wall` blamed a Kafka source for the history's claim, and the load's last line blamed `manual-depots.txt` for a source's.

**Tests.** `AwaitedHistoryIT#suchAFleetRefusesSecondsAlsoIfSourcesGoOnClosingIt` and `#andAtADepotThatIsAddedForItToAFleetOnTheWallClock`.
