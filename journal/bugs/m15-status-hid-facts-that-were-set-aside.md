# M15: `status` hid facts that were set aside

**Found by** a model-written reading of the known issues.

**How it showed.** A node that had set acknowledged facts aside said so in its health, and `status` showed nothing.

**Cause.** `status` dropped the body of each node's health.

**Fix.** It lists each node that has a warning, of any kind. Its exit code still says only whether all serve.

**Test.** `StatusTest#aNodeThatHasSetFactsAsideIsShown`.
