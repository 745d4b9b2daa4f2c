# An import is its text, and `apply` has the fleet rehearse each file

## The problem
Thirteen model-written reproductions, from five independent tests, came down to three guesses.

| the guess | why it was wrong |
| --- | --- |
| The same name and version mean the same rules | A program that is deleted and deployed again is version 1 again. A table raises the version and changes no text. And a module could take a program's name |
| An importer that has a section of that name has shown those rules already | It had shown an earlier text |
| The client can tell what the fleet would do with a file | It estimated a replacement as a new program, checked nothing that imports a changed file, and took any file with a `.static` for a schema |

## What an import is
A section is known by its name and its text (`LinkedText.Import`). Its number stays in the heading, as a label. The design asked for a digest, but every importer already stores the text, so a digest would only add a field that older programs lack.
A section is a program's if it has an `.output`. That needs no new field either, so a stored importer keeps its kind where two names clash.

## Who decides that a file is unchanged
| option | verdict |
| --- | --- |
| Describe each import with a digest, and compare in the client | The client would need the linker's rules a second time, which is how it went wrong. `--plan` would still miss refusals |
| A call that checks a whole folder | 3,000 programs in one request, and a second copy of each check |
| **Run the real call's code over a catalog that only computes outcomes** | chosen. `Rehearsal` is that catalog, with the folder's changed imports supposed. Quotas, guesses, names and readers are all checked by the `Transition` that would check them |

A changed file is now planned twice, and an unchanged one is not compiled at all, where its description used to be.
With 100 small alerts on four cores of an overloaded machine, two runs each, with the command's start:

| | formats 10 | now |
| --- | ---: | ---: |
| all are new | 6.5 s, 5.0 s | 7.3 s, 7.6 s |
| none has changed | 2.3 s, 2.3 s | 2.0 s, 1.5 s |
| `--plan` for 20 edits | 2.5 s, 2.6 s | 2.6 s, 2.6 s |
| 20 edits | 4.0 s, 4.2 s | 4.0 s, 3.6 s |

A refusal still holds back only that file and its importers. Stopping everything was considered, but the manual promises that the others go on.
A rehearsal reserves nothing, so it cannot see that two new programs fit only one at a time. The real call refuses the second, as before.

## Restricting a program that has importers
| option | verdict |
| --- | --- |
| Hide the imported rules at each door | Descriptions, diffs, `why` and `held` all show them, and the next door would be forgotten |
| Restrict every importer with it | Anybody whose program you import could then cut your subscribers off |
| Refuse while any importer has other readers | Safe, but an author with ten reports would make eleven calls in the right order |
| **Restrict the author's own importers, and refuse for those of others** | chosen. The reply names both. A stranger's importer can hold a restriction up until its author or an admin acts, but never in silence |

The catalog enforces this, since a deploy plans for seconds between its check and its change. Logs from before formats 11 are replayed without it (`Proposal.Rules.FORMAT_10`), and so are the restrictions that a merged backup brings back, which must never be refused.

## Two slips in the first version
An independent, model-written test found both within half an hour. `apply` followed imports only through the folder's files, so it called a program unchanged that reached an edited module through somebody else's. It now asks the fleet what such modules import.
And an importer that was restricted with its import left its own importers open, if they held an older text of it. `NewReaders` now repeats the rule for each program that it narrows.

## What is left
A name that was freed can be taken by anybody, as the same kind. Its importers then get those rules at their next `apply`, which says `replace`. If the kind differs, `apply` refuses.
