# A test of the console took a site's first pair for granted

**Found by** a full test run, on a commit that had passed the same run before.

**How it showed.** In `secure.test.ts`, "she sees a spare take over" waited 60 s for `d000-b` in the column of replicas, before it had killed anything.

**Cause.** A stall of a few hundred milliseconds makes a site recruit its spare, as it should, and the whole suite loads 32 cores four times over. That run's logs were not kept, so the stall itself was not seen. A pause of 1.5 s at `d000-b` gave the same failure at the same line.

**Fix.** The test asks the fleet for the pair, and requires that the page shows it. It then kills a member of that pair, and requires the two others in its place. It passes with the pause and without. The old test read one of the two columns, and this one reads both.
