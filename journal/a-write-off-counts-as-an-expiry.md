# A write-off counts as an expiry

**The problem.** A written-off site's facts live on only in the twins' state. Any new run lacks them, and takes them for absent. Only a change of priority was refused for that.
A review gave one of two equal programs larger quotas after a write-off: it raised ten false alerts, and dropped a true one. After the loss of every tally disk, [a delivered count came again with another value](bugs/a-rebuild-after-a-write-off-gives-other-answers.md).
All those answers were labeled, but nobody had asked to forget anything.

**The cause.** Expiry had one check, in the catalog, which every new run passes. Write-offs had four guards at the callers (`PriorityCalls`, `OutdatedPlans` and two in `Berth`), and every other caller had none.

**The decision.** `MissingFacts` is the one check for both, and those guards are gone. A lost site's hole ends at the latest close that any lane had of it.

- The catalog refuses a new run of a program from before the write-off, if its look-back reaches the hole. That covers resumes, priorities, replacements, tables and the nodes' own cures.
- A new program or question is refused too, unless its caller gives a `since`. Any `since` will do. One beyond the hole would hide the other sites' good facts, and none is beyond a site that had closed for ever.
  This check is made at the call, not in the catalog: a program that races with the write-off is no worse off than one that came just before it. The probes of `why` are exempt, since they explain answers that have been given.
- When a shard is rebuilt, the catalog lowers what has survived of the site. It now also keeps the first value. A twin compares the two before it counts the site as closed, and suspends the programs that would forget.
- Such a program goes on by itself from its `progress`, if that is beyond the hole. If no node has any of its progress, it starts beyond the hole, and subscribers get `event: expired`. Otherwise it stays suspended, with its answers.

| option for a rebuild | why not |
| --- | --- |
| Go on with labels, as before | It contradicts final answers |
| Always skip the hole, and announce an expiry | That would erase the good answers that some node still has |
| Always suspend | Most programs have a bounded look-back, and need no operator |
| Drop labeled answers in the log, without a new run | A program that reads all history has no time after which they are safe |

**Wrong guesses.** The first start beyond the hole is not its end plus the look-back. A fixed window's look-back moves only at the window's end, so a count by the hour stayed suspended. The search now doubles its step, and may skip up to twice as much as it must.

`ProgramRun.checkIsAboveProgress` was off for every program after any write-off. It is now off only for runs from before the write-off, at times that rest on it. There a twin that was not chosen can still stream a true answer that the chosen one never had.

**What is left.**

- If tally disks are lost *before* the write-off holds, nothing records how much of the site the programs once had. [A later entry](a-site-that-no-disk-remembers-counts-as-expired-until-its-write-off.md) bounds that.
- The drills still do not demand a delivered answer whose every copy is gone.
- Facts that the site had sent beyond its last close are not part of the hole. A new run may go without them, under the label.

**Tests.** `WriteOffPastTest`, `WriteOffTest` and `WriteOffIT`, with two new mutants. The known-bug test demanded the lost count itself, of which no copy is left. Its successor demands that the loss is announced, that no other count takes its place, and that later counts come.
