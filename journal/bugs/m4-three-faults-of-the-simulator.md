# M4: the simulator did what no node would

**Found by** the review of 08e68a77.

## How it showed
Seeds 70223 and 308489 halted a node with "a schema is known before a plan that needs it". Seed 1304991 had a good change refused.

## The cause
The simulator's operator handed a node a plan for a schema that the node had not heard of, whereas a real node compiles the program itself. The workload drew programs without the compiler's budget, which a real node applies.

## The fix
The operator tries again later, as a caller does after 503, and the workload draws within the budget.

## The test
The three seeds. No code of the product changed.

## What it cost
Nothing.
