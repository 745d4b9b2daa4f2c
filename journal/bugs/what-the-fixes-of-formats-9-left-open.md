# What the fixes of formats 9 left open

**Found by** independent, model-written attempts to break those fixes on real processes. The causes were only read.

| how it shows | cause | new? |
| --- | --- | --- |
| A table that swaps which status counts loses open alerts | Only lists in the text are compared | no |
| So does adding a rule for another scan, and later dropping the old one | Each step is covered by the other version, so there is no bridge | no |
| So does an edit from a parcel's last scan to its first | `Selection` leaves away what waits | no |
| A count by the day of `due` gets two final counts | Its facts have no bound in time | no |
| After a new table, `why` says `no candidate` for a row that an ended version refuted | `Why.probeEachVersion` passes that version over | no |

A lead that nobody followed: under `offsite` the versions seem not to overlap, which may lose rows in silence.

Those attempts found nine regressions in under an hour, in code that had passed its own new tests. Each of the others is mended, or told of in its bug's entry.
