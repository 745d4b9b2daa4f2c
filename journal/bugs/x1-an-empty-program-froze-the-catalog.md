# X1: an empty program froze the catalog

**Found by** the review of 08e68a77.

## How it showed
An analyst deployed an empty program and replaced it. From then on no node took news of the catalog. Revocations got 204 and did nothing, and every health was 200.

## The cause
A stored version with an empty source means "the same source as the next", so the old run seemed to have changed. Every copy took that for an id with a new meaning, and refused it.
The leader still confirmed each change, with news from its own stuck copy.

## The fix
- A source that really is empty is stored as a mark of its own.
- A copy knows a run by its id and its reign, which no two runs share.
- A leader whose copy is behind its log sends news from the log. A caller believes an outcome only if it takes that news, so a stuck node answers 503.
- A node whose copy refuses news answers 503 at `/v1/health`, and names the program to remove.

## The test
`StuckCopyTest`: `replacingAnEmptyProgramStopsNoCopy` and `aNodeThatRefusesTheNewsConfirmsNothingAndSaysWhy`.

## What it cost
Nothing.

## Attempts to break it
We read the ways in which a copy can refuse news, and in which a caller can be told of success. One was left.

A resumed program has a new id, so it passed the copy's guard, although answers are filed by its origin. A tally node that holds another program under that origin now refuses that news too
(`StuckCopyTest.aNewIdCuresADepotButNotANodeThatHasAnotherProgramsAnswersUnderThatOrigin`).
