# Plans are stored in the catalog, by a codec that reads their records' declarations

**The problem.** Every node compiled each program's source for itself, and halted if the result differed from the outline that the depots ran.
So any change to the planner, or a compiler that refused more, would have halted a fleet that was being upgraded.

**The encoding.** A plan is some thirty kinds of record, and several branches change them at once.

| way | why not, or why |
| --- | --- |
| Field by field, as `FormWriter` does for a depot's stage | A field that is added to a record and not to the writer is silently lost, and the node then runs another plan |
| Jackson or Protocol Buffers | Neither is a dependency of the compiler or of the state machines. Jackson needs a registration for each sealed type, and Protocol Buffers a second copy of every record, which is the first way again |
| Reflection over records and sealed interfaces | Chosen. No field can be forgotten, and a type that it cannot store fails when the class is loaded |

A field's tag is a hash of its name, and an empty field is left out, so adding a field changes no stored plan. Unlike most tagged formats, this one **refuses** a tag that it does not know:
a node that skipped part of a plan would give wrong answers.

The eleven examples take 1,477 to 5,522 bytes each, and 429 to 1,172 once compressed. Their sources and outlines together take 394 to 1,067.

**Depots get a digest.** Storing the plan at all 1,200 depot nodes would have about doubled their copies of the catalog, and they never read it.
The price is paid when every tally disk is lost and the catalog is salvaged from the depots: nodes compile again, and compare digests.
I had not foreseen that this can meet a changed planner; the simulator found it in seed 278. The program is then planned again like any other whose plan cannot be run.

**A plan that cannot be run is replaced under a new id**, and never in place. Twins and depots name a program's tuples by its id and a position in its plan, so one id must have one plan.
A program from before plans were stored is always replaced, even if its outline comes out the same, because the stages on the shards may differ all the same.

**A bug that this found.** A program's answer log kept its first plan when the program got a new id, which was harmless while the plan could not change. It is now a mutant.

**Checked once.** A fleet of 8e78b66 with the eleven examples was stopped, and started with this build. Each program kept its answers and their seals, repeated none, and went on.
