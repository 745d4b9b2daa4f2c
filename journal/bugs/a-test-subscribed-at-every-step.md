# A test subscribed at every step, and time stood still

`FetchedLinksTest` failed with "time passes" once answers were read in shared stretches. Its condition opened a new subscription after each step of the simulator, and read the whole log.
That now takes several polls, and a poll that leaves some unread asks for a turn at once. So each step made another at the same instant. No real client can subscribe without time passing.

The test keeps one subscription, and still demands every row at the very step in which it first hears the progress. No other writer has reviewed that change.
