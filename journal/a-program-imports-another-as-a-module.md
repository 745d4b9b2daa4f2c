# A program imports another as it does a module

Nothing here was timed.

## The problem
`lost.dl` had a second output, `found`, which looks back 30 days more than the alert. So the alert could not be changed under a shorter retention. As a program of its own, `found` needs all of the alert's rules.

## Options
| option | why not |
| --- | --- |
| Copy the rules into both | They would drift apart |
| Move the rules to a module that both import | The alert could no longer be deployed as one file |
| Feed the alert's answers back as facts | A stamp comes from whichever derivation was first, so results would depend on the order of messages |
| **Link the deployed program's text** | chosen. Needs, privacy and look-back stay exact, and stored rows are shared. The joins are computed twice |

## Decisions
- The importer gets the stored sections of that program's modules, and not their newest versions. Else it would not mean what the program does. If it also imports a newer version itself, it is refused as `two-versions`.
- A module wins over a program of the same name, so that no existing text changes its meaning.
- The caller must be allowed to read the program, also for a draft or a question.
- The imported text is part of a new program, so its sums have [today's meaning](a-sum-adds-up-facts.md), and its `.late` holds for the whole importer. [No other may change it](bugs/a-lateness-changed-an-imported-program.md).
- Linking runs on the thread that serves calls. So each version is parsed once, and kept for as long as the catalog keeps its text.
