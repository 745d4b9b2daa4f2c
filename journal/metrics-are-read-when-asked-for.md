# Metrics are read when asked for

**Problem.** Every node must serve `/metrics`. An ordinary depot process takes 60 of its 64 MiB, there are 1,200 of
them, and 3,000 programs at 600 depots would be 1.8 million series for each figure.

**What keeps the figures.** We only reasoned about the first option.

| | |
| --- | --- |
| a registry (Micrometer, or Prometheus's client) | loaded and updated in every process, scraped or not. [Classes are what a depot's memory is made of](what-a-depot-process-costs.md), and the state machines would have to call it |
| **ask at each scrape, and write the text directly** | the format takes 70 lines. Calls and acknowledgements have a few counts. The rest is what `/v1/stats`, the log and the console's view already know |

Eight depots with `missing`, under a wall clock, on a shared machine; one run. Half of the nodes were scraped 60 times, 2 s apart.

| mean of a process | scraped | not scraped |
| --- | ---: | ---: |
| PSS before, MiB | 53.2 | 53.2 |
| PSS 20 s after the last scrape | 55.8 | 53.2 |
| CPU in those 140 s, ms | 803 | 287 |

So scraping costs 2.6 MiB, and 9 ms a scrape with the compiling of its code; at one in 15 s that is 0.06% of a core.
We had expected under 1 MiB, since the class cache's rehearsal makes a scrape. We did not find out where it goes. A scrape starts the
worker thread, and the other nodes took no HTTP calls at all in that time. A tally node's scrape was not measured with thousands of programs.

**Series.** A depot says nothing of programs. A tally node has five series for each depot and five for each program. Which depot holds
back which program stays a question for `waiting`.

**The token.** With none, anyone who can reach a port learns the programs' names and each depot's volume, and the interface promises
that only `health` is open. The admin's or an analyst's would be worse: the scraper shows its token to 1,200 nodes, so one stolen depot would
own the fleet. So there is a fourth role, `monitor`, which can do nothing else.

**Logs.** JSON lines are the only format, from a small provider for SLF4J; Logback was not tried, for the same reason as a registry.
No statement of ours logs a value, but an exception from a parser quotes its input. So only exceptions of listed kinds keep their message.

**Checks.** `MonitoringIT` holds the rules, the dashboard and the documents to the names and labels that real nodes serve. `promtool check` passed the
rules and both roles' metrics, and `systemd-analyze verify` the units. The dashboard has not been opened in Grafana, nor a unit started by systemd.
