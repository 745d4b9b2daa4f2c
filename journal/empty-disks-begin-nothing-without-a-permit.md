# Empty disks begin nothing without the operator's permit

## The problem

A site and the catalog each inferred "we are new" from finding nothing.

- A site that had lost both disks, in a fleet that had lost its catalog, began an empty log and passed for a quiet depot. `NewSiteTest.norIfThatSpareIsDown` showed that, as a known bug.
- Voters that had all lost their disks went on from a depot's copy within a second. If that lacked a table or a replacement, the fleet gave final answers without it, and [a backup could no longer bring it back](bugs/d9-backups-failed-when-they-were-needed.md). Three volumes that were not mounted yet would do.

[Earlier fixes](bugs/d1-one-io-error-condemned-a-store.md) each looked for one more trace of the past: a damaged store, a spare, a file in `run/`. Each failed open once that trace was lost too.

## The decision

Beginning takes positive evidence, a `Permit`, which is a file in `permits/` that a command writes and the node uses up once a log exists.

| permit | given by | is enough |
| --- | --- | --- |
| founding | `up` and `add-depot` as they make a fleet's or a depot's configuration on one machine. On several, a host's first `up` or `node` for each node that was not moved there | if every voter, or both members, have it. Voters must also find no copy of a catalog at any node that they ask |
| loss accepted | `accept-loss`, and `restore` of the catalog | at any one voter, or either member |

Waiting voters keep asking each other, so a disk that comes back ends the wait with nothing lost. No permit makes a second log for a depot whose first the catalog, a spare or a damaged store knows of.
The witness's `HELD_LOG` file is deleted, with all that read and wrote it.

## Options

| option | why not |
| --- | --- |
| An HTTP call that `up` makes | Hosts have no admin's token, the packages run `up --no-start` before any node listens, and without a catalog no node knows which tokens are revoked |
| The permit in `config/` | The runbook copies that to hosts again and again, and each copy would grant it anew |
| The permit in the catalog | It is needed just when the catalog is lost, and the founding configuration would grant it again |
| The permit in `data/` or `run/` | A host must also remember that it has granted it, since the packages run `up` before every start. Those two are what gets lost |
| Any one founder's permit will do | A machine that replaces a dead voter is set up by a first `up` too. Beside two emptied disks it would found the fleet again |
| One more command after `configure`, at the founding | It would close the gap below, but break every documented way to found a fleet on several machines |

## What it costs

A fleet with one tally node now needs the command whenever that node loses its store, and so does one with two whose twins both do.
The simulator's disks stand for an operator who accepts each loss at once, unless a test grants a permit itself. So its seeds still cover the way from the depots' copies, and `EmptyVotersTest`, `NewSiteTest` and `AcceptLossIT` cover the wait.
The checks on real processes run `accept-loss` when they start voters that are all empty.

## What is left

Replaced by [founding tickets](bugs/d33-empty-and-old-sites-passed-for-whole.md), as is the permit of a host's first `up`.

A host that is installed afresh under its old name, from the founder's `config/`, has the very bytes of a new one. If both members of a site are, and the catalog knows no log of it, they begin one. Likewise the voters, if no node that they ask has a catalog.
`move-node` avoids that, since a moved node gets no founding permit.
