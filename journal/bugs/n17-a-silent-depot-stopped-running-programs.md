# N17: one silent depot and one deploy stopped running programs

**Found by** the review of 08e68a77.

**How it showed.** While one depot was silent, somebody deployed a program that read one more column. A healthy depot then fell behind for a moment, and the running programs got nothing more from it.

**Cause.** An arrangement with a successor was no longer fed from depots that were far behind. Its readers could not move to the successor, which lacked the rows of the silent depot. A depot that was heard but could hear nothing had the same effect, since backfills keep level with the slowest depot that is heard.

**Fix.** Every arrangement is fed until its last reader has left it. A depot that may go on, and has stood at one place for 10 s, is no longer waited for.

**Test.** `NoBarrierTest` demands answers during the silence: in both cases, and after each of a random series of deploys, outages, restarts and changes of priority. The simulator's drills keep a depot silent when all else has healed, and demand every answer that one engine can give without it.

**Cost.** During a burst of deploys, arrangements are backfilled that will soon be replaced. That was not measured.

**Attempts to break it.** `SilentDepotSeriesTest` has nine shapes of rule, six kinds of silence and up to three shards. It demands answers from old and new programs after deploys, replacements, removals, changes of priority, moves, lost disks and restarts of all tally nodes. Thirty series found no barrier, and six are kept. Memory was never short in them.
