# The last page of answers had an old progress

**Found by** the promise check. A page of `/rows` had `"more": false`, and a `through` that was 25 s behind the node's. No row was missing.

**Cause.** A reader that is far behind is told the progress of each milestone on its way. If no answer followed the last milestone, the page ended there, one poll before the log's own progress.

**Fix.** A milestone at the very end of the log is passed over. `LastPageTest` shows it, with a mutant.
