# The console asks only when somebody looks

Users of other stream processors ask one thing above all: why is my answer not here yet? Twins already know, since a seal is
a depot's close and count. The problem was to show that for 600 depots and 3,000 programs without slowing an answer.

## Getting the picture

| option | |
| --- | --- |
| twins add it to the reports that they send anyway | paid with every seal, whether or not anybody looks. Not built |
| the browser or a tally node asks each depot | 1,200 calls, and the depot that matters is the one that cannot be reached. Not built |
| `waiting` and the meters, for each program | each walks over all depots on a twin's thread: 3,000 × 600. Not built |
| **one question to each twin, when asked** | chosen: `Lookout` |

The one cost with nobody looking is a comparison for each stream in each seal, which notes when a close last moved.
A look is shared by all who ask within a second. Its JSON is written and compressed once, on a worker thread. It gives up on a silent
node after 1.5 s and shows the rest, because a status page that needs every node fails just when it is wanted.

Measured as thread CPU time, warm, on a made-up view of 600 depots, 3,000 programs and 8 twins, on a shared machine:

| step | CPU | bytes |
| --- | --- | --- |
| write and read one twin's reply, on the node's thread | 0.7 ms | 107,000 |
| the JSON of `/v1/fleet`, before compression | 7.5 ms | 472,000 |
| the JSON of `/v1/fleet/programs`, before compression | 5.8 ms | 721,000 |

We had not planned to compress, until we saw that each open tab would fetch 1.2 MB every 3 s.

On a real fleet of 3 depots, 3 tally nodes and 3,000 programs with no traffic, the tally nodes together used 154 and 197 ms of CPU a second
with nobody looking, 200 and 198 with one client polling both calls every 3 s, and 221 with thirty (18 s each, uncompressed). So the cost was near the
noise. Both calls together took a median of 23 to 32 ms for one client. It has not been measured with 600 real depots.

## Who is to blame

`waiting` is true, but by itself misleads: `missing` looks a day ahead, so a healthy fleet has all 600 depots in that list at all times.
The console names a depot only if the close that is needed is due: another depot has made it, or the wall clock has passed it.
Otherwise it says that the program only waits for time to pass.

Our first wording was wrong for a depot that was cut off just as a program was added. The program had no close from it while the
fleet had one, which we took for a backfill, and the page said of a silent depot "It is moving". We saw that only in a picture of a real fleet.

## Drafts

The browser has no parser but for colours. A second compiler would drift, so each pause in typing is a call. Analyses and trials
have a thread each, apart from deployments. A trial runs in the tally node's own process, so it is bounded in steps, state, answers and time.
A process for each trial would isolate better, but would cost a JVM's start for each click (reasoned, not built).

## The page

We installed React Flow for the plan, and took it out unused: a plan has about ten boxes, and dagre's layout with plain elements is enough.
The editor needs one style sheet of its own, so the policy has a nonce for styles, and none for scripts. Chromium tries an inline style when one types over
a selection of several lines; the policy blocks it, and the edit is right all the same.

The build must never fail for the console's sake. We could have committed the bundle, or had Maven download Node.js. The first puts 800 kB of made
code in every change, and the second adds a host that a closed network refuses. So a script builds it if it can, and the page says so if it could not.
That script took 11 s with an empty npm cache, 0.04 s with nothing changed, and 2 s to give up on a registry that refused it.
