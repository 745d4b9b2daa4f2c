# Two damaged twins said only that they were catching up

**Found by** an independent, model-written test of the operator's tools.

**How it showed.** With a damaged file at both twins, health and `status` did not name the cause, in just the three minutes in which the files could be brought back.

**Cause.** The cause was a warning, and only a 200 shows warnings. Our test had read the warning from the node, and not from its health.

**Fix.** A tally node that is not ready adds the warning about its shards to its reason. That also covers a disk with no room.

**Test.** `TwinFilesTest.twinsThatAreBothDamagedSayWhatToDo`.
