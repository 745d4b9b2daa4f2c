# A depot does not hold scans back to cancel them

**The question.** A parcel is often scanned several times at one depot. The next scan there settles that the earlier one raises no alert. Could the depot send less?

[`SettledAtTheDepot.java`](alternatives/SettledAtTheDepot.java) counts that in the benchmark's traffic: 1.67 million scans of 600 depots, over two days in the middle of five.
Run it with `java -cp bench/target/classes`.

| the depot holds a scan for | its next scan of the parcel has come | and it lies between two scans there, at most a day apart |
| --- | ---: | ---: |
| 1 s, until the next close | 0.07% | 0.04% |
| 5 s, the usual allowance | 0.27% | 0.15% |
| 1 minute | 1.4% | 0.8% |
| 1 hour | 3.4% | 1.9% |
| 6 hours | 34% | 12% |
| 24 hours | 56% | 14% |

The first column is what could be cancelled as a candidate, or merged with the next scan into one row. A scan is also a witness for the parcel's scan at the depot before.
So only those of the second column could be left out altogether, and that only for `missing`.

**We built nothing.** A depot may hold a row until the close that covers it, and that saves a quarter of a percent. The large savings need hours, because parcels lie at a depot for hours.
Holding a witness that long would hold back the seal, and with it every alert. The depot could instead send the first scan of a stay at once, and the last when the parcel has been quiet.
That saves at most the 14%, takes a day's state at the depot, and gives `missing` rows of its own in place of the arrangement that all programs share. Beside any other broad program, more would leave than today.

These shares are the generator's, which was not fitted to real scans. A fleet whose sorters scan a parcel every few seconds should measure again.
