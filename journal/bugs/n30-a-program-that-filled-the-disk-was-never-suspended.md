# N30: a program that filled the disk was never suspended, and stopped a higher lane

**Found by** an independent, model-written test of the store, on real processes with a disk of 200 MB.

**How it showed.** A window of 1,000 days filled the disk, and the alert beside it stood still for good. In another run a background program took 80% of the disk, and the critical alert stood still.

**Causes.** Each twin judged for itself, from what it happened to remember.

- It spared everybody while its folder had more files than its arrangements, taking those for files about to be deleted. But saved state of over 64 KiB lies there too.
- It saw only its own lane, and spared hoarders that were all of that lane.
- A restart forgot how much of the last room the rows had taken, and the first suspension did too. After either, the rows might never again count as the cause.

**Fix.** Each twin tells the node's `DiskArbiter` once a second what it holds and lacks. The arbiter names the lowest lane that holds enough to matter, and `DiskRoom` suspends that lane's hoarders after 20 s.
Saved and spilled state count beside the rows. Only the bytes that the next checkpoint frees put that off, and the count of files is gone. What the rows took is saved with them, and they stay to blame until there is room again.

**What we rejected.** We wanted a verdict with no memory at all, such as "would this program's rows end the wait?". But then any file that fills the volume for 20 s costs the largest program, which is usually the main alert.
"Rows take half of the volume" never fires on a shared one. So the arbiter keeps one remembered fact.

**A hoarder above the others.** We first spared one that is alone in a higher lane, taking its suspension for a lower lane stopping a higher. But its own rows have stopped it already. With the lanes of the second run swapped, the alert was even suspended for it: the alert grew into the room that the hoarder must leave free, and then held over a sixteenth.
So a twin now also says how much it lacks, and lower lanes count only by what they hold beyond that. If that is little, the lane has stopped itself, and gives way once a lower one has no room at all.
A critical program that has read facts which are gone is still spared. Its rows may be their last copy, so no choice keeps both it and the lower lane going, and a wait loses nothing.

**Tests.** In `OutOfRoomTest`, `soItDoesBesideAProgramWhoseStateLiesInFiles` and `aHoarderThatIsAloneInItsLaneGivesWayToAHigherLane` fail without the fix. Our first bystander passed without it, since the planner kept no state for it. `RowRoomTest` has the restarts.
`andToALowerOneOnceItsOwnRowsHaveStoppedIt` failed before the second fix. `DiskArbiterTest` has the order of the lanes.
