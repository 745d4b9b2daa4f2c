# A program's id can be used twice

## The problem
A program's id is the version of the catalog that added it. If the voters lose a change that some node has heard of, and cannot reach
that node, they give the version to another change. `ReusedIdTest` does it with one restored disk and one deaf depot. Without the guards
below, that depot's arrivals come out as the answers of a program about departures.

## Options
Reasoned, not measured.

- **Wait for every node** after a doubtful start. Safe, but a start of all voters is always doubtful, and of 1,200 machines one is always down.
- **Leap at every doubtful start**, by the clock or by a number that most sites have first promised. Clocks may go back. The promise is a second
  consensus, over depots whose disks may be lost too, and it still misses an entry that was pending in a restored log and gets its version before the leap.
- **Random ids.** Nodes tell "removed" from "not heard of yet" by comparing an id with their version, so ids must rise, and chance does not see to that.
- **Let ids be used again, and check what they mean.** Chosen. It does not depend on how the history forked.

## The three guards
1. Each leader of the catalog draws a random number, its *reign*, and marks the programs to which it gives ids. One leader's log never forks, so an id and a
   reign name one program. A twin's order to a depot has the reigns, as runs, and a depot that has another for some id serves no flow: its catalog is in doubt as a whole.
   We first sent a digest of each program's source, which worked, but made every order grow by five bytes a program.
2. A node refuses news in which an id at or below its own version is not what it holds. Its checkpoints under that id are another program's.
   It refuses rather than stops, because a depot must go on taking scans.
3. Tally nodes exchange tuples by id alone, and are few. So voters that may have lost changes wait until every tally node has the same version.
   They used to skip their survey if *one* other voter had stayed up; but that one may have been cut off while the two others committed.

## What it costs, and leaves
A dead tally node now holds up the catalog after two voters start together. A fork needs an operator, to remove and add a program.
A lost change of a depot's pair can still give one epoch two pairs. `docs/catalog.md` has the rest.
The random simulator never loses a confirmed change, so only the scripted tests reach these guards.
