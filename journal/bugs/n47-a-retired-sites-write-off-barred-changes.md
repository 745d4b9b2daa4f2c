# N47: the write-off of a retired site barred changes of programs

**Found by** an independent, model-written test of the operator's tools.

**How it showed.** A site had closed for ever, and was then written off. No program could be replaced, resumed or given a table again.

**Cause.** A write-off took the site's last close for the time of its last fact. So a holiday barred changes until its end, and one stream that was closed for ever barred them for good.

**Fix.** For each stream, the lost facts end at the latest that the site had reported to the catalog under that close. A close ahead and a retirement recorded that already. A depot now also reports it when it ends single streams (`EndedFacts`). With no report, the close still counts.

**Test.** `WrittenOffAheadTest`.
