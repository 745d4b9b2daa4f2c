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
"Rows take half of the volume" never fires on a shared one. So the arbiter keeps one remembered fact. We also did not let a lower lane's wait suspend a hoarder that is alone in a higher one, since that is a lower lane stopping a higher.

**Tests.** In `OutOfRoomTest`, `soItDoesBesideAProgramWhoseStateLiesInFiles` and `aHoarderThatIsAloneInItsLaneGivesWayToAHigherLane` fail without the fix. Our first bystander passed without it, since the planner kept no state for it. `RowRoomTest` has the restarts.

**Suspending it for a lower lane was undone.** We reasoned that a lane which its own rows have stopped is not stopped by a lower one, and let it give way once that had no room. Only a critical program whose facts had expired was spared.
An independent, model-written test then filled the disks with a peak of the critical alert, before anything had expired. A background program got it suspended, its facts expired, and none of its 100,021 alerts came. A wait keeps facts in the depots' logs, and a suspension does not.
Even with no retention, the alert would need a resume where room alone was enough. No node can tell a peak from a hoard, so any such fix lets a lower lane stop a higher one. The lower lane waits, and the node warns that it has no room. If it grows past a sixteenth meanwhile, its own largest program is suspended.
