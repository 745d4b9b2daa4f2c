# N36: one bit in a list of moves retired another node

**Found by** a model's review of the design.

**How it showed.** A digit changed in a tally node's `moves.json`. It told a healthy member that it was an old machine, and the member saved that for good.

**Cause.** The file had no checksum, and the higher time wins. Likewise a damaged permit counted as absent, so `up` granted a founding again.

**Fix.** `moves.json` has a checksum of its times and its fleet. A node forgets a bad list of what it has heard, which its peers tell it again, and refuses a bad one in `config/`.
A file from before the upgrade gets its checksum at the first start.
A damaged permit counts as used. It is another fleet's only if it is well formed and over a third of its fingerprint differs, which also holds for the permits that earlier builds wrote.

**Test.** `MoveFilesTest` and `PermitFileTest` flip every bit of those files.

**Cost.** `moves.json` can no longer be edited by hand.
