# A lane without programs called every depot each second

**Found by** a count of messages in the simulator with 600 depots. A profile of the full size showed the background lane's thread sending openings.

**How it showed.** Only as cost. Each twin of such a lane sent an opening to every member of every site, once a second. With eight twins that is 24 messages a second at a site of three, and 1,800 from each tally node.

**Cause.** From 32 depots on, a cut asks which depots are silent. That question made the depot's link if there was none, and a link asks until it is served. No test of an idle lane had so many depots.

**Fix.** Questions about a depot make no link. In the simulator, the tally nodes' messages to the depots' flows fell from 9,609 a second to 4,809.

**Test.** `LanesTest.aLaneWithoutProgramsAsksNothingOfALargeFleet`.
