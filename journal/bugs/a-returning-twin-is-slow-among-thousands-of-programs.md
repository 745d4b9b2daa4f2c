# A returning twin is slow among thousands of programs

**Open.** Found by the sixth run at the full size, at 1ba85ae45. At five times the rate, a killed node needed over 200 s for about 270 of its programs. Its partner answered for them meanwhile.

Most were reports with long windows, such as a route's volume by the day. The twin's log showed their first stage 13 minutes behind, although the node had been away for seconds.

| guess | what became of it |
| --- | --- |
| The last checkpoint was ten minutes old | Not shown. That time was also when those programs had gone live, and a program that sleeps through cuts keeps its last one. Nothing logged checkpoints, so a twin now does when they are over a minute apart |
| A restart sifts again all that came since that cut | We gave sleepers a cut each minute. A daily count of 20,000 scans in the simulator then took 7,855 steps after a restart, just as before, and 7,593 while it ran where it had taken under 50. It was not kept |

So such a program counts its whole open window again after a restart, since its counts are not saved. In the large run each needed some 100,000 steps, and got 6 to 40 ms in each 10 s.
The host took a third of that machine, its first thread was [full of old repeats](old-repeats-filled-every-nodes-first-thread.md), and the longest backfills go first on half of the workers.
How much is left once that thread is free was not measured. Letting the shortest go first is the next thing to try.
