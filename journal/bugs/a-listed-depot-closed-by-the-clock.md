# A depot that its clients close began to close by the clock

**Found by** a tester of the operator's tools, in two ways.

**How it showed.** A depot was listed in `config/manual-depots.txt` on its hosts, and its Kafka source closed it. After `move-node`, or once a new spare had become its owner, it closed by the clock, over records that were still in Kafka. `missing` gave a final alert for a parcel that had been delivered.
A listed newcomer did the same with no fault, in a fleet that was founded with a manual clock and had gone over to the wall clock.

**Cause.** The listing lived only in each host's file, and a new host gets the founder's `config/`. And a newcomer took itself for unlisted if its clock was the founding one, which a manual founding makes true of all.

**Fix.** A listed owner puts a manual setting in its log, if that has none. So the setting holds for every later owner, and is in backups. If the log's setting is the wall clock, a listed owner now ends that too, which a tester of this fix found missing. A node now knows outright whether it is listed.

A second tester found that the new entry made an upgrade spoil the last backup of a listed depot that had left or was resting. One that has left now writes none, and one that rests writes it before its next fact or close. Nor does one that has left write the schema, which an upgrade made it do again (`SchemaGrowthTest`).

**Tests.** `ClockSettingTest`: `aListedDepotStaysManualOnHostsThatLackTheList`, `aListingEndsAnEarlierSettingOfTheWallClock` and `aListedNewcomerStaysManualInAFleetThatHasLeftItsManualClock`. Each has a mutant.

**Cost.** A depot that is taken off the list stays manual until `depot clock wall` is run, since that cannot be told from a host that lacks the list. Such a host also does not refuse that command. The entry is of a kind that older builds read.

**Tried by a tester.** A moved node, a new spare and a listed newcomer stayed manual, and so did a delisted depot through an upgrade, a lost disk and a restore, until it was set to `wall`. But a depot that was listed after its clock had once been set to `wall` went on closing by the clock, with a false alert, since the setting in its log outranked the list.

**Tried by a tester.** After the second fix, a depot that was listed after a setting of `wall`, or listed a second time, stayed manual. But the entry that a listed depot writes at its upgrade from 08e68a77 made a complete backup from before it an old copy. That was so if the depot had retired, or had closed ahead and was switched off again before the voters were upgraded.
