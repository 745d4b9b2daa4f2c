# A renamed variable suspended a stored program

A plan of format 2 runs on only if this build makes the same one, and "the same" meant equal bytes. The planner came to make two fewer variables on its way, so one in `reached` became `_#1^1^2` in place of `_#1^3^4`.
The program had to start again, and its first facts had expired. `StoredFleetsIT` found it.

Making the planner count as before would only have put the failure off. `PlanLoader` now also accepts a plan that differs by a one-to-one renaming of variables.
A catalog that was salvaged from the depots has only digests, so it still needs equal bytes.
