# N13: a new depot never closed, or was never admitted

**Found by** the review of 08e68a77.

**How it showed.** In a fleet that had loaded its history and gone on the wall clock, a new depot never closed. If every depot had closed some stream for ever, a new one was never admitted.

**Cause.** A depot with no setting in its log went by the founding clock. A depot with a stream that was closed for ever would not carry the news of another.

**Fix.** The first entry of a newcomer sets the clock that most depots have now. A depot that has ended streams may sponsor if none has ended fewer, and the newcomer then begins with those streams closed for ever.

**Test.** The last three of `RosterTest`.

**Cost.** Each depot tells the catalog when it closes a stream for ever. `Admit` has a new form with those streams. If depots have ended different streams, a newcomer loses those of its sponsor.

**Attempts to break it.** A depot joined a simulated fleet that had ended one stream, while programs read that stream and a tally node restarted. Their answers and `progress` were right. For rolling upgrades, see [D6](d6-one-wrong-year-expired-the-facts-of-others.md).
