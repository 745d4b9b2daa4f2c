# N4: a change of the catalog was larger than a message

**Found by** the review of 08e68a77.

## How it showed
A relation had had 50 tables. A large program that was deployed from the beginning got a plan for each, and the node halted with "a message fits a frame".

## The cause
The quotas were checked only inside the catalog, after the request had been sent. Changes that the fleet makes by itself had no limit at all, so the whole catalog could outgrow a message too.

## The fix
A node refuses a change that fits no message before it sends it. The catalog refuses any change that would take the running programs more than 256 Ki characters past their limit.

## The test
`StuckCopyTest.aChangeThatFitsNoMessageIsRefused`.

## What it cost
Such a deploy gets 409, as it would have from the catalog's quota.
