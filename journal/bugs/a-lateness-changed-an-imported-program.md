# A lateness changed an imported program

**Found by** a model-written trial of `.import` with a stream that is declared `late 1h`.

**How it showed.** A deployed program counted 110 facts. A question that imported it, beside another with `.late lsale 0s`, got 64 from the same relation, with no warning. In an alert that is a false row.

**Cause.** A `.late` holds for the whole linked text. Two that differ were refused, but a program that relies on the schema's lateness states none.

**Fix.** `imported-lateness` refuses a `.late` that differs from the schema's, if an imported program reads that stream and states none. Modules are pasted in as before. A lateness for each part of a text would need each stream twice in one plan.

**Test.** `ModuleFilesTest#noLatenessElsewhereChangesWhatAnImportedProgramCounts`.
