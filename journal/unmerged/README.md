# Fixes that are written but not merged

Each series applies to 3749ce42 with `git am`, and none has passed the whole of `bin/test`. Delete a series when it is merged.

| series | bugs | state |
| --- | --- | --- |
| `intake` | D19 to D21, D25 | Its own tests and the reproductions pass. Changes to `KafkaLossIT` and `KafkaRestoreIT` need a second reader |
| `bytes` | W35, D22, X15, half of N36 | Not tried independently |
| `meaning` | W38 to W40, D23, D24, N29 | Not tried independently |
| `residency` | X13, X16 | Conflicts with `intake` in `QueryParameters` |
| `cut` | W31 to W34 | Unfinished: its check failed on 2 of 360 chains, it pairs deadlines by a heuristic, and it loosens `PassedOverTest` |
