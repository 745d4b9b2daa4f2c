# An office that loses both disks cannot come back

**Found by** a model that followed the runbook as a new user, at 2a58139b0. It is open, and no fix was built.

**How it shows.** Found a fleet with `--office` on the wall clock, send the references, and back `office-b` up. Four seconds later, kill both members, empty their disks, and restore that backup.

| step | reply |
| --- | --- |
| start the restored office | `old_copy`: "bring back a newer disk, or write office off" |
| `depot write-off office` | "The office cannot be written off ... Restore it from a backup" |
| `depot retire office` | no reply, since the office does not serve |
| `depot add office --office` | succeeds as a repeat, and changes nothing |
| empty disks, `up --found` and `accept-loss` | still `old_copy` |

No answer is wrong. But no reader of a reference in that fleet can go on.

**Cause.** A restored log must have every entry that a tally node has seen, and a wall clock adds a close each second. A depot's way out is a write-off and a successor. The office [was denied that](../references-are-streams-of-changes-at-an-office.md#the-office-is-in-no-cuts-roster), and was given no other.

**What might do.** The shards hold the rows of the references that programs read, so they might give the office what its backup lacks. That was not tried.

**Test.** None. The steps above were run once, on real processes.
