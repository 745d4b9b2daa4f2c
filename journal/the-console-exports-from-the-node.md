# The console filters by whole values, and exports from the node

**Problem.** In a browser, `scans=20` also passed 200 to 209, because the filter searched the text of each row. An export just after a reload saved 39,210 of 70,820 rows, under a badge that said "live".

**The filter** now parses conditions and compares typed values. A bare word is a whole value too: keeping it as a search would have left `P1` exporting P10. `~` asks for a part.

**The export** pages through `/rows`, as the command does, and applies the page's own filter.

| rejected | why |
| --- | --- |
| Wait until the stream has loaded | the stream has no event for "caught up", and the page keeps only 100,000 answers |
| Send the filter as `where` | `where` has neither `~` nor "any column", and two filters could disagree. The price is that all of an output's rows cross the network |

## The other screens

- **A depot that refuses scans** looked healthy under a manual clock, since its owner was still heard and no close was due. The owner's report now says whether it can commit, and `GET /v1/fleet` shows that as `takes_facts`. It is not one of `troubles`, which feed alerts and mean that an operator must act; a failover mends this by itself.
- **Healthy depots were blamed** for a new program, because `waiting` gives the close that the program has heard. A depot is now named only if its own close is short, or it is silent.
- **"Answers after"** used `start`, which is that of the newest rules. The list of programs now has `first_start` too.
- **Drafts and results** are remembered outside the components. Keeping the editor mounted but hidden was simpler, but it would have kept a question running unseen.
- **Advice that names a parameter** is made true rather than reworded: the dialog offers `since`, `force` and `handover` once a refusal has named them, and Ask has `through`. A table of rewordings would go stale with each new message.
