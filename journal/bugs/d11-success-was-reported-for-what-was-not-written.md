# D11: Success was reported for what was not written

**Found by** the review of 08e68a77.

**How it showed.** With standard output on a full disk, commands exited with 0. `append` with `Late.KEEP` returned an expired fact's position as if the fact had been kept.

**Cause.** `System.out` swallows errors. `append` treated every 409 alike.

**Fix.** Every command writes through `StandardOutput`, which remembers a failure for the exit code. `append` lets that refusal through.

**Tests.** `PartialResultsIT` and `ClientFaultsTest`.

**Cost.** A command whose pipe is closed, as by `head`, exits with 141 and no longer with 0.
