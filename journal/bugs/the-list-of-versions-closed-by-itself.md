# The console's list of versions closed by itself

A browser test failed once in two runs on a busy machine: it opened the list just after a replacement, and never saw version 1.

The page's whole toolbar was keyed by the program's id, so that a dialog which would delete or restrict a program closes when that has changed. The page learns of a new id a moment after the change, and that closed the list too.
Only the dialogs that act on one id now have that key. The list reads the new versions anyway. The cause was read in the code, and the race was not forced.
