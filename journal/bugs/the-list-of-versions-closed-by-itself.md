# The console's list of versions closed by itself

A browser test failed once in two runs on a busy machine: it opened the list just after a replacement, and never saw version 1.

The page's whole toolbar was keyed by the program's id, so that a dialog which would delete or restrict a program closes when that has changed. The page learns of a new id a moment after the change, and that closed the list too.
Only the dialogs that act on one id now have that key. The list reads the new versions anyway. The cause was read in the code, and the race was not forced.

**That was not the test's cause, or not the only one:** it failed in the same way once more, at a load of about 150. Three further runs at that load passed.
My next guess is that its click missed. The toolbar's buttons move when the page learns who the caller is, and the test clicked straight after a reload. It now waits for the whole toolbar, and prints what the dialog shows if it fails. The cause is not confirmed.
