# An upgrade was reported as silent depots

**How it showed.** Halfway through an upgrade, some replacements got a 503 which said that too few depots had replied, although all were up.

**Found by** a model whose run is not on record. The cause was found by reading.

**Cause.** Both members of half of the open sites must [witness a replacement](../a-version-ends-behind-a-fence.md), and a build of version 2 of the formats knows no such message.

**Fix.** If the older nodes alone leave too few sites, the reply names them and says that the upgrade must go on. The refusal itself is right: without those witnesses, a tally node on an old disk could give the answers of the replaced rules.

**Test.** `OlderBuildsInFleetTest#anyVersionNamesTheOlderNodesIfTooFewSitesCanWitnessIt`.

**Cost.** None.

**Tried by a tester.** Its test fails without the fix. A rolling upgrade from 08e68a77 under load, with kills and pauses, gave every answer, but did not provoke this reply.
