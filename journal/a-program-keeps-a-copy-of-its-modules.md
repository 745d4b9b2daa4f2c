# A program keeps a copy of its modules

## The problem

A carrier's definition of "a valid scan" was pasted into every program that needed it. Modules let it be written once. But a running program must not change its meaning when somebody edits a module, since its answers are final.
So it is pinned to the versions that it was deployed with. That must hold wherever a program is compiled again: for a new table, a resume, a change of priority, `why`, a restored version, a merged backup, and a catalog that is salvaged from the depots.

## Options

| option | what it needs |
| --- | --- |
| The catalog keeps every version of each module, and a program has their numbers | A count of references, so that old versions can go. About twenty places that compile a stored source would need the catalog. A backup's program could name a version that this history never had, or has with another text |
| Rename in the syntax tree, and keep the modules' texts in a new field of each version | The same twenty places, and every comparison of two sources |
| **Append each module to the program's text, with its names qualified** | Chosen. Nothing after the call that brings a program knows of modules |

`Linker` appends them, under a heading that is a comment with a NUL in it. An author's comment that looks like one loses its NUL, so nobody can claim an import. `Imports` then checks the borders, and the rest of the compiler sees one program.
"Replacing it with the same text takes the newest" follows by itself, since the linked texts differ. So does a diff of two versions that shows what changed in the module.
`ImportedPlansTest` finds the same plans for Northgate's eleven programs, imported or pasted, apart from the names. So they cost the same to run.

## What it costs

- Each importer stores the whole module, and that counts toward its author's quota. Large modules should be split.
- A diagnostic in a module has the right line, but shows the qualified names, so its column can be off by their prefixes.
- All importers of one program get one version of a module, the newest. So a change to a module can leave a module that imports it broken for new programs. Running ones are not affected.

## Wrong guesses

- We meant to lex `a.b` as one name everywhere, as Soufflé does. But `x = y.next(1).` is the end of one rule and a fact today. The dot joins only after an imported name, or where a subgoal begins.
- Renaming by tokens looked enough. A relation may share its name with a function or a variable, so the places come from the tree. They are found once, when the module is stored, and linking only copies text.
- In a single text, a module could read or extend a relation of its importer. A fleet would refuse such a module, but `eval` would not have. `Imports` refuses it for both.
- An independent test found that a program which ended in an unclosed `/*` was accepted, and the comment swallowed its module's first rules. Every part must now parse by itself.
