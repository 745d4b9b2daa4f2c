# A site that is an old copy stops, and the catalog records why

**Problem.** An outside trial put both disks of a site back to an earlier moment. The site led again, acknowledged facts below closes
that it had made, and refused the twins, which had more of its log. It kept greeting them, so they never counted it as silent. After a restart
each tally node waited for it for ever before it would serve. Every health check said 200 until then.

Reading the code showed something worse. A twin with an empty disk, or with a checkpoint from before the copy, *was* served the second history, and could alert on a parcel whose scan had been lost.

| option | why not |
| --- | --- |
| The depot tells the twin that it refuses, and the twin shows that | It names the cause, but the site goes on acknowledging, and still serves a twin that has nothing |
| The site stops, and notes that on its own disks | The next restore erases the note, and a spare does not have it |
| The catalog marks the site as broken | It cannot be undone when the right disk turns up |
| **The catalog records a point of the log that the site lacks** | chosen |

The point is a fact that stays true: the depot's log passes through it. A pair whose best copy does not, does not serve, which is the rule that
already stopped two empty disks. The site is then simply silent, and a tally node serves without a silent depot after 3 s. If a newer disk is brought back, its log passes
through the point, and the site clears the mark by itself. No operator's word is needed either way.

An owner that has been replaced also lacks entries that a twin has. So it asks its replica first whether their session still stands.

**A checkpoint is not enough to notice it.** Twins save every 10 s or less often. A copy from within that time, restored while the whole fleet is down, matched every checkpoint.
So each tally node also notes the furthest point of each log 100 ms after it sees it, in one batch, away from the answers' path. A write for each seal would have put 600 writes in front of each second's answers.

## The tally nodes tell a site which of its clocks is right

A site that rebooted with one clock an hour behind believed the earlier clock, and stalled every fleet-wide answer in silence.
The first idea was to reject a clock that is earlier than the log's last close. That fails after an outage longer than the error. With a close in the future
it would also reject the right clock, and believe one that is ahead. So the owner asks the tally nodes, and only while its two clocks disagree.
Half of them must side with one member's clock. They never supply a time of their own, so an early close needs a member and half the tally nodes to be ahead together.
