# A replacement by the same text kept its schema

**Found by** an independent, model-written test of changes to running programs.

**How it showed.** After `late` was added to a stream, `programs compare` showed that the same file would end the false alerts. `deploy --replace` succeeded, made no version, and the alerts went on.

**Cause.** A replacement read a known text under that text's old schema, and the comparison read it under the newest.

**Fix.** A replacement takes the newest schema, and is a repeat only if the revision is the same too. The old schema serves only where the newest refuses the text, as when one of its names has been taken.

**Test.** `ReplaceIT.aComparisonReadsTheRunningRulesUnderTheirOwnSchema`.

**Cost.** The first such replacement after any change of the schema makes a version.
