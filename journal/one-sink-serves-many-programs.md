# One sink serves many programs, and none stops another

## The problem
A sink took one program and 133 MiB. A webhook got every output. And a suspended program looked exactly like a day without lost parcels.

## Decisions
| question | chosen | rejected |
| --- | --- | --- |
| One program has to stop | The others go on, and the error is logged each minute | Exiting, which systemd would show. But then one analyst who deletes a program stops the alert |
| Cursors | A file for each program | One file for all. Adding a program would change what an old cursor means |
| Connections to PostgreSQL | Up to eight, shared a transaction at a time. A failed transaction closes its connection, so that the next cannot commit its rows | One each, since a server allows 100 by default |
| Learning of a suspension | Every page of answers has the reason, and a sink reads one each second | The stream's events. They wait behind a slow webhook, and a sink that restarts after the program has resumed would never hear of that |
| Telling a webhook | Another URL, `--status-to` | The same URL, whose receivers expect only answers |
| Filtering | At the tally nodes, which could do it already | In the sink, which would be a second set of rules for comparing |

None of this was timed. A webhook still posts one program's answers one at a time, so that they stay in order.
