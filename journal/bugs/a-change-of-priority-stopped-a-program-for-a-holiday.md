# A change of priority stopped a program for a holiday

**How it showed.** A depot had closed ahead and was switched off. A running program then gave nothing until the depot was back (F13), in four cases: it was moved to another lane and back; it was moved while a later version was scheduled; it was moved and then replaced; or it was moved, and a tally node started on an empty disk. No answer was wrong.

**Found by** a tester of the core, on real processes.

**Cause.** The new lane must read the depot's facts, so it cannot catch up, and only the old run can answer. Each case ended that run.
A move back keeps the wrong one of the two runs, an earlier version has no old run beside it, and a replacement keeps only the new lane's. The emptied node took its empty log to mean that the program had never made progress, and so declared the new lane caught up.

**Fix.** A node believes an empty log only once it is whole, has lost no answers, and a twin of each shard of the old lane has told it the program's progress.
The other three get 503 and change nothing, if the run that would be left owes facts of a depot that has closed ahead or left and gives no reply. A single move is still made, and the old lane answers until the depot is back.

**Why those are refused.** To keep the answering run would change how the catalog applies those changes, which nodes of two builds must do alike. An earlier version would also need a second run beside it, for which the catalog has no place.

**Tests.** `MovedOnHolidayTest` and `PriorityOnHolidayIT`.

**Cost.** Those refusals. A program that was moved during a holiday also keeps the tables that it reads from changing, until the depot is on or the program is removed. Such a call waits up to 3 s for the depots.

**What remains.** An earlier version that is still catching up in its new lane when the depot goes off waits for it. A case of `MovingOnHolidayTest` is marked as a known bug for that.

**Tried by a tester.** On real processes the four cases now hold. So do a move to a third lane, a round trip through it, and a resume, a table or a replacement after a move, also with every tally node restarted. But `resume?quotas=2` of a running program that had not been moved got 200, and stopped it until the depot was back.

**A relative,** which a tester of this fix found: `resume?quotas=N` of a program that was running stopped it in the same way. It now gets the same 503 (`PriorityOnHolidayIT`). A suspended program is resumed as before.

**Another,** which `PriorityOnHolidayIT` found when it ran slowly: a program with no `progress` yet left its old lane once the new one had caught up with the depots that replied. Once any depot has closed ahead, it now keeps both until it has some (`MovedOnHolidayTest`, with a mutant).

**Tried by a tester.** New quotas for a running program got 503 while a depot was off, also after a move to another lane, and a plain `resume` got 200. All nine programs went on, also after a restart of every tally node.
