# `apply --prune` deleted a program whose file was empty

A trial from outside found this before any release. A file with no `.output` is a module, so an emptied file was stored as one. Its program then had no file, and was pruned with its answers.

A name that has a file is now never pruned, and a file that would turn a running program into a module is refused. `ApplyIT` has the case.
