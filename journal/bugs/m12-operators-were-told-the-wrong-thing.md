# M12: operators were told that all was well, and of damage that was none

**Found by** independent, model-written tests of the operator's commands and of the store.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| `status` counted a suspended program as running | It asked as an analyst, from whom the program was withheld | It asks as the admin if `cluster.json` has that token, and counts withheld programs as unknown | `StatusTest` |
| A close ahead of one stream said "may be switched off", and answers then waited | The reply said only whether the close was saved | `may_switch_off` also needs every stream closed that far. `saved` says the rest | `WallClockTest` |
| Moving a shard logged damaged files | The scrub read a checkpoint whose files were still being fetched | No scrub begins during a copy, and a verdict on a file that has been fetched since is dropped | `ScrubTest`, for the verdict |
