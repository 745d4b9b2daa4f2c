# A write-off forgot disks that were lost meanwhile, and waited for a damaged twin

[An earlier decision](../a-site-that-no-disk-remembers-counts-as-expired-until-its-write-off.md) left two cases in which a labeled answer could take the place of a delivered one. The simulator found a third fault, a hang.

## Every tally disk is lost during the round

The call recorded an `UnknownPast` only if the disks had been lost already. Now every call records one. Until the write-off holds, each choice of a twin looks whether the voters have lost their log since, and only then does the record count.
After that, the catalog knows what the twins had.

It costs each write-off one poll of the depots, which waits up to 3 s for the lost site.

## The lost site had closed beyond all others

Under a manual clock nothing bounds that site's closes. But an answer that waits for *every* depot cannot have gone further than the others, so the old bound is right for most programs.

| option | why not |
| --- | --- |
| Take the site to have closed for ever | It suspends every program, also those that cannot be contradicted |
| Read from the stored plans which programs wait for one depot | We built this first. A plain count has such a wait too, for each depot's share, and was suspended |
| **Read that from the rules' analysis** | Chosen |

The record lists those programs. If the twins then have nothing of the site, they stay suspended until their author adds them again with a `since`. Under a manual clock the call analyzes each distinct text once, on a worker.

## A damaged twin and a write-off waited for each other

**Found by** seed 20700055. A twin whose checkpoint has a damaged file keeps it until a *good* twin offers a copy. No twin is good during a write-off, and the write-off waits for both twins.

We first let the damaged one copy a twin that is fenced. That was too narrow. In seeds 10228053 and 10228066 a restored site waited for the damaged twin's word, and the other twin for that site.
Nor did it help to copy any checkpoint that is as far in every log: the damaged one can be a little ahead.

It now copies a twin that has run for 15 s, that no sender refuses, and that has all its irreplaceable programs. It may so give up a little of some log, as the loss of its disk would.

## Tests

`WriteOffAfterLostDisksTest` has the first two, and `TwinFilesTest.aWriteOffHoldsThoughOneTwinIsDamaged` the third. Each has a mutant.
