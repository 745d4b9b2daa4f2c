# An importer showed restricted rules

**Found by** a model-written trial of `.import` with readers.

**How it showed.** A member of finance deployed, with no options, a program that imported one restricted to finance. Any analyst then read the hidden rule in the importer's description, and its rows in `why`.

**Cause.** The import asked whether the caller may read the program, but not who may read the importer.

**Fix.** A deploy or a replacement that adds such an import gets 403, unless the importer has only readers of that program. Opening it afterwards is a deliberate act, and is allowed.

| option | why not |
| --- | --- |
| Judge each read of an importer by its imports' readers too | The import is pinned, and its name may since be gone or another's. A team could never publish a summary |
| Copy the readers to the importer | A replacement would silently shut its subscribers out |

**What is left.** To restrict a program does not restrict those that have imported it already. The manual says so.

**Tests.** `ModulesIT#anImporterShowsRestrictedRulesToNoOtherGroupUntilItIsOpened`, and `RestrictionsTest` with a mutant.
