# N8: ordinary programs were suspended, or stayed so

**Found by** the review of 08e68a77.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| Programs were suspended for memory while the disk had room | The filters of watched keys could not spill, and a group's filter, with room for four times all programs' keys, was billed to its first member | Large filters lie in the program's pages and have no group. A member pays for the room that it reserves, and the arrangement for the rest. Needs and waiting rows go into pages sooner, and from half of the quota on, pages that were taken early move to the disk | `ArrangedWeightTest`, `EarlyPagesTest` |
| So were programs that kept nothing | A lower lane gave way however little it held | A lane with under 3% of the quota does not | `KennelTest` |
| A program was suspended for its output when a silent depot came back | Each rest cut its savings to twice its state | Each candidate that waits keeps what one input earned | `NeedlessSuspensionTest` |
| A twin that alone had suspended a program was never mended, and was copied | It was repaired only where facts expire | It is always repaired, and counts as no copy until then. If the other twin runs the program but cannot be copied, the program is evaluated afresh | the same |
| After a lost disk a suspended program could not be resumed | A copied log left its progress to the twins, which state none for such a program | The copy takes the lender's progress, and saves it | the same |

**Cost.** Each watch of over 65,536 keys tests every row of its arrangement. A lone suspension now costs a copy of the twin, and holds up a move of its shard, without retention too.
The memory quota can be exceeded by 3% of itself for each lower lane.

**Twins that each lack a program, after expiry (K27).** A program whose first facts had expired was never evaluated afresh. The twin now resumes it from its last `progress`, as an operator would. If that works for one of the two, the twin that lacked it can be copied, which mends the other.
`NeedlessSuspensionTest` shows that for a fault that ends after 20 s, and for the twin that can be mended while the fault lasts.

**Twins that each lack a program which cannot be resumed.** Each twin had the only state of one program, and two checkpoints cannot be merged. The cause was earlier: each had saved over the checkpoint that still had both.
Where facts may expire, or a site is written off, a twin that alone has suspended a program now keeps that checkpoint and makes no other. It vouches for nothing meanwhile, so its senders keep all that has come since.
If the other twin cannot be copied, it starts again from its own checkpoint, after waits that double. `NeedlessSuspensionTest`, `KeptCheckpointTest` and a mutant show it.

**A verdict that never ended.** The watchdog's verdict held until the program had a new id, so every copy was suspended again. A twin now has it lifted before it starts from a copy or goes back, since the other twin has gone on with the program.
The first trial comes at once, the next after ten minutes, and each waits twice as long, up to a week. They are counted on the disk, since each may end the node (`SamplingWatchdogTest`).
The known bug's test is unchanged but for its watchdog, which now lifts a verdict as the real one does. With one that never does, the node may never run the program, so it cannot be a second copy.

**Cost.** Until it is mended, such a twin trims neither its outboxes nor its arranged rows on disk, and a restart works through all that has come since. A program that ends one node and not its twin may end it again at each trial.
The twin gives the checkpoint up once its disk has under 512 MiB free (128 in the critical lane), or for a write-off. If both twins do so for different programs, an operator is still needed.

**Long symbols (P8).** 3,000 scans with parcel ids of 60 KB got `missing` suspended on a heap of 256 MiB, though the disk had room, since symbols of over 255 bytes stayed on the heap.
Beyond the first MiB, those of up to 128 KiB now lie in pages (`LongTexts`, `LongSymbolsTest`). That covers all that a fact can hold. Reading one costs a further copy.

## Attempts to break it

`spill --seed 42` and `backlog --seed 51` ran once more, and suspended nothing. The relatives that were found are the symbols of forgotten rows (see N2) and the twins after expiry, above.

**The changed test.** That known bug had been made to pass by ending its fault after 20 s. A real verdict never ends, so the test was not wrong. It came back unchanged beside the easier case, and stayed a known bug until verdicts could end.

**The twin that resumes a program.** With two shards, answers ahead of `progress`, rows that waited across it, and a restart at six moments around the resumption, a subscriber's old cursor got each further answer once at both nodes (`NeedlessSuspensionTest`).
By reading, it takes the steps of a new plan, and a poll that too few nodes answer ends in a refusal. Nothing was found.

**Going back forgot what a destroyed site had sent.** A site was destroyed, both twins then went back to checkpoints that were hours old, and it was written off. A third program, which neither had suspended, gave false alerts, labeled `written_off`, for scans that both twins had held.
A twin now goes back only if each depot is within reach, or has sent nothing since that checkpoint (`KeptCheckpointFaultsTest` and a mutant). The cost is that they heal only after such a depot is back.
A site that is destroyed while both twins catch up, or just as both crash, still cost what they had not saved. With kept checkpoints that could be far more than the usual ten seconds. This fix widened that gap, and [a later one closed it again](n8-twins-that-kept-a-checkpoint-saved-no-other.md): the twin now keeps a copy of that checkpoint, and goes on saving.

The same test tries a lost disk, a power cut of both, a long absence, a short disk, a removal and a move of both shards while the checkpoints are kept. Those found nothing.

**The watchdog of the changed test.** The change is right. On real processes, with facts expired and a verdict on each twin's disk for another program, both lifted it and went back within 40 s. Expiry went on, and one twin alone then gave every answer.
By reading, a program that ends both twins is not tried again, since it is suspended everywhere. One that ends only one is tried eight times in the first day and weekly in the end, and never if the trial cannot be counted on the disk.

**Long symbols.** By reading, every user of a paged text goes by its length and not by its array, and pays fuel by that length. Nothing was found.
