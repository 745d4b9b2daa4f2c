# The last ticks were lost while the office lagged

**Found by** `ReferenceCampaignTest`, in 3 of its first 24 seeds, before references were released.

**How it showed.** A program that reads a reference at each tick lacked its last answers. Every depot had left, and the office closed afterwards.

**Cause.** Once no depot is left, a cut says that its ticks are the last. `TickLimit` still held them back to what the slowest close could use, and no later cut brought the rest. No close had outlasted every depot before.

**Fix.** The limit lets the last ticks through.

**Test.** That campaign, and a mutant.
