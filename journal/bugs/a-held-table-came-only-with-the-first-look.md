# A `_held` table came only with the first look

**How it showed.** On a busy machine, `examples/carrier/run.py` ended with `relation "tallymark.alert_held" does not exist`, though the tables of answers had caught up. `OperationsRoomIT` failed by that.

**Cause.** The sink made the table when the first reply of `held` came. That call plans and runs the program, which is slow for the complete alert, so the answers overtook it.

**Fix.** The sink makes the table before it stores any answer. It is empty until the first look.

**Test.** `OperationsRoomIT`, which met it only under load.
