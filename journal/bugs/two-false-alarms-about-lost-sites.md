# Two false alarms about lost sites

**Found by** new seeds of the simulator. The product was right in both.

| seed | the alarm | what had happened | the checker now |
| --- | --- | --- | --- |
| 10530146 | An answer expires before its time | Every tally disk was lost after a write-off, so the log told `expired` through the end of its gap. The first version had been suspended, and the rows that it gave beyond its stop count as stamped 1 ms after the second one's start | allows that millisecond too, and only after such a loss |
| 10530857 | A lost site's restore never ends | It never began. The only voter went back to a disk with the very same version, so no leap came, and the simulated operator waited for one | takes the salvage to be over once every tally node is whole at that version |
