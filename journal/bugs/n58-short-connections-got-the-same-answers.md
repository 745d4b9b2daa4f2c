# N58: a subscriber with short connections got the same answers for ever

**Found by** an independent, model-written test at the system's limits, on real processes.

**How it showed.** A subscriber had had one answer ahead of its progress, and then 5,000 came. Each of its connections lasted for 800 answers. In 40 of them it got the same 800, none with an `id`.

**Cause.** A cursor that names the answers ahead is long, so only each 1,024th place in the log had one.

**Fix.** A connection's 1st, 2nd, 4th and so on to its 512th answer have one too. So a connection that gets any answer moves the cursor, past at least half of its first thousand.
The count goes by the answers that were given, and not by places, since a resumed connection passes over some.

We did not give the other answers a short cursor with only the place. It would forget the answers ahead, and those would then come again at another node.

**Test.** `RestlessSubscriberTest.itGetsThroughAfterAnAnswerThatRanAheadOfItsProgress`, which a mutant without the new cursors fails.

**Cost.** Up to ten more long cursors for each connection. While its cursors are long, a subscriber shares the text of its first 1,024 answers only with those that have been given as many. That was not timed.

**With a filter.** An independent, model-written attempt to break the first fix showed that answers which a `where` drops used up the early cursors, since the server filtered after `Subscriber` had counted. No answer was skipped in 1,099 resumes.
The subscription now does the filtering, so only answers that are given count, and one has a cursor if a 1,024th place lies between it and the last. The server's own filter, which moved cursors between answers, has gone, and a dropped answer no longer gets a seal or a cursor made.
`RestlessSubscriberTest.andWithAFilterThatDropsThousandsInARow` has a mutant.
