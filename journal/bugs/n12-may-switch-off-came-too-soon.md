# N12: `may_switch_off` was true before the twins had saved the close

**Found by** the review of 08e68a77.

**How it showed.** A lane got its first program, and a depot closed ahead. It was switched off on the word of the reply, a twin restarted, and the program waited for the whole holiday.

**Cause.** A checkpoint with no program vouches for the whole log. The depot and the twin both looked only at that position, and not at the version of the catalog that it was saved under.

**Fix.** A checkpoint counts only if it has the newest program of its lane. Otherwise the twin saves at once.

**Test.** `EarlyCloseAheadTest`.

**Cost.** One more checkpoint for such a close.

**Attempts to break it.** The long check `holiday` found that the reply never became true while programs kept being deployed, since no checkpoint had the newest. If a program is added during a call, that call now waits only for the programs that were there at the first of its repeats. The later ones count as deployed while the depot is off. The second test of `EarlyCloseAheadTest` shows it.
