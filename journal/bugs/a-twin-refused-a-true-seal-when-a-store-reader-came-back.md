# A twin refused a true seal when a reader of stored rows came back

Seeds 700023 and 700092 broke the invariant "a depot's seals never go back". The twin refuses such a seal and opens the flow again, so it cost time and no answer.

## Cause
One id, `Order.STORE_READERS`, stands for all programs that read only stored rows. Unlike a program's id, it may leave a flow and come back with no new opening.

1. The last such program is removed, and the amendment that says so is slow to reach the depot.
2. Another is added. Seals still speak of the old order, which has the id, so they advance it.
3. A seal confirms the removal. It says nothing of the id, which `DepotClaim.forPrograms` took to mean the start of the log.

## Fix
A seal leaves what it says nothing of where the flow's last claim had it. For any other new program that is the start of the log, as before.
Opening the flow again in step 2 would also be right, but it interrupts the running programs, which amendments exist to avoid.

`AmendmentTest` has the three steps, and a mutant puts the bug back.
