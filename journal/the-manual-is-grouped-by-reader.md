# The manual is grouped by reader, and states each thing once

**Problem.** The documents had 84,000 words in 35 pages. Each fix had added its sentence where it belonged, so the corners hid the usual case.
`api.md` alone had 10,000 words, the guarantees stood in five places, and many terms were never defined.

| option | why not |
| --- | --- |
| Compress each page | That is how they became riddles |
| Keep them as a reference beside a short guide | Two texts would have to stay true, and the stranger still could not find the limits |
| **Write new pages, by what the reader wants to do** | chosen |

## Where things went

| what | is now |
| --- | --- |
| Fields of replies, and options | only in `openapi.yaml` and `--help`, which had them already |
| Deploying, versions, lanes and questions | one page for analysts, in commands instead of HTTP |
| Guarantees, limits and open bugs | one page each |
| Limits that only a developer meets | [one entry here](internal-limits-and-missed-targets.md) |
| The numbered promises, 3,900 words | beside the check that reads them, since they repeat the manual |
| The planner's passes, the store's files, the pacing of backfills, and the table of mutants | dropped. The code and their own entries here describe them |

The old pages are at commit 88e390c9.

## What checking it found

We ran the pages' own command blocks from the tarball and in a fresh clone, and compared names and limits with the source.
Two new commands were wrong, and two limits that we had taken from the source hold only for replayed logs. The old pages lacked four limits.

The tutorial's deploy of the complete alert failed on a busy machine. Planning it takes a cold node about ten CPU-seconds, and the client gave each node ten seconds, so every node began anew.
A deploy's next try now gets three times as long. Making that plan cheaper is the better cure, and is not done.

## The code

These are lines of the main sources in Java, ANTLR, TypeScript and Python, with comments and blank lines, and without tests.

| | 1803a769 | 4ad56fa2 |
| --- | ---: | ---: |
| the product | 170,651 | 209,480 |
| of which `tally`; `analyzer`; `depot` | 32,469; 25,677; 22,320 | 41,686; 31,508; 26,050 |
| the laboratory | 27,130 | 34,268 |

**The product grew by 23%.** About 19,700 lines were deleted or replaced, among them 90 whole files, by Git's detection of renames:

- the store on the heap (`RowLog`, `SymbolTable`) and its operators;
- versions that ran inside their successors' plans (`Handover`, `Boundary`, `NarrowerRules`, `Lineage`), and the mending of older planners' plans (`EarlierPlanners`, `OutdatedPlans`);
- the spool of extracts, and the filters of the log's segments;
- deadlines on calls, and the Kafka source's own copy of its offsets.

A search for repeated runs of eight lines found hardly any logic: nearly all are constructors and declarations of options. Four methods had no caller, and are deleted.
So is the fallback of `programs compare` for nodes of an earlier build. These remain, although no supported upgrade runs a mixed fleet:

- `BorrowedOutputs` lets a node take the answers of a plan that it cannot run. A restart in waves between two builds of one format needs it.
- Some decoders take a message's last fields for optional, the catalog asks whether a depot takes pages, and the clients accept pages with no summary. Each is a few lines.
