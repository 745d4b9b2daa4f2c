# An owner that was cut from its twins kept its place

**Found by** an independent, model-written test of the sites.

**How it showed.** An owner reached only the tally node that held no twin. No answer came for 70 s, and every health was 200.

**Cause.** The answer of any tally node counted as an uplink.

**Fix.** An owner that hears no twin of some shard is unfit, and its health says so after 30 s. Its partner tests its own lines before it takes over. Otherwise every site would fail over again and again while a shard is down.

**Tests.** `LastingFaultsTest.anOwnerThatIsCutFromTheTwinsAloneIsReplaced` and `aWholeSiteThatIsCutFromThemSaysSoAndKeepsItsPair`.
