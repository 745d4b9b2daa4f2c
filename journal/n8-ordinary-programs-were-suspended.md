# N8: ordinary programs were suspended, or stayed so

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

**Not mended.** If the look-back of both programs has expired, or a site is written off, each twin has the only state of one program, and the two checkpoints would have to be merged.
They differ in their arrangements and in their places in other shards' outboxes, so we did not build that. Nothing is lost, and each program goes on at one twin. `NeedlessSuspensionTest` has this as a known bug.

Nor is a twin mended whose watchdog has a verdict on a program that cannot be resumed. A verdict holds until the program has a new id, so each copy is suspended again. To lift it would let the program end that node again and again.
The other twin goes on with the program. This is the first known bug of `NeedlessSuspensionTest`.

## Attempts to break it

`spill --seed 42` and `backlog --seed 51` ran once more, and suspended nothing. The relatives that were found are the symbols of forgotten rows (see N2) and the twins after expiry, above.

**The changed test.** That known bug had been made to pass by ending its fault after 20 s. A real verdict never ends, so the test was not wrong. It is back unchanged beside the easier case, and is still a known bug.

**The twin that resumes a program.** With two shards, answers ahead of `progress`, rows that waited across it, and a restart at six moments around the resumption, a subscriber's old cursor got each further answer once at both nodes (`NeedlessSuspensionTest`).
By reading, it takes the steps of a new plan, and a poll that too few nodes answer ends in a refusal. Nothing was found.
