# D26: intact facts could not be had back

**Found by** an independent, model-written test of earlier leads, and a model-written review of the project's records. It was three faults.

## A hole in the only store

After one bad sector, `restore --from-damaged` gave none of 40,000 facts. `Mending` heeded the consent only if no store said where the log ended, so it waited at the hole for ever. Even without that, it dropped all that lay beyond.

With consent it now ends the log at a hole that no node can fill. It first sets aside the facts of every later entry that passes its checksum, and plain `salvage` prints those too. They cannot go back into the log, whose digests they no longer fit.
A hole in the first entry leaves no log, but the store can still be backed up. **Test:** `MendingTest.withConsentTheFactsBeyondAHoleCanBeSalvaged`.

## The backup of a retired site

It had every fact and close, and was called an old copy. Before an expiry the site had written a program's state into its log. A state may hold private values, so it was kept out of the catalog, from which a backup gets the later entries.

Nothing more follows from a log that has ended, so its programs now save empty states, which the catalog takes. We first thought of accepting any log that has the close for ever. But twins hold positions beyond it, and every flow would have needed an exception.
The catalog keeps 32 KiB of such entries for a site, so with several hundred programs that keep state there, a backup still goes out of date. **Test:** `RestoredSiteTest.andThoughItHasClosedForEverAndSavedAProgramsState`.

## No warning

A disk that came back after a restore set acknowledged facts aside in silence, because no disk knows of its last commits. A warning that it did give was lost at its next start.

The catalog now records the epoch of a restore, and a disk from before that warns of all that it gives up. The warning is stored with the facts. Warning of every fact that is set aside would be simpler, but would follow most failovers.
`status` still does not show it. **Test:** `RestoredSiteTest.anOldDiskThatStoppedRightAfterAnAcknowledgementWarnsOfItForGood`.
