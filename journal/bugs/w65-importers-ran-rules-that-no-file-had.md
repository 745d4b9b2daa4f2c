# W65: importers ran rules that no file had

**Found by** independent, model-written tests of readers, of the office, of the operator's tools and of a month's use.

**How it showed.**

- A stranger stored a module under the name of an imported program. The next `apply` gave the importer those rules.
- A program was deleted and deployed again, or a module got an output. Its importers kept the old rules, and `apply` called them unchanged.
- After a table, `apply` replaced importers for nothing, and a program that imported another in two ways could not be edited.
- `apply --plan` passed an edit that `apply` then refused.

**Cause.** Imports were compared by name and version, in the linker and again in the client. A module won over a program of its name.

**Fix.** [An import is its text](../an-import-is-its-text.md), the two kinds share their names, and the fleet rehearses each file.

**Cost.** `apply` plans a changed file twice. A module cannot become a program of the same name while something imports it. `apply` now refuses a file whose import is nowhere to be found, which it used to call unchanged.

**Tests.** `ApplyIT.thePlanIsWhatHappensAndAnImportIsItsText`, and `ImportRulesTest` with a mutant.
