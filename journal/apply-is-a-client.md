# `apply` is a client, and goes on past a refusal

From CI, `deploy` failed for a changed program and `deploy --replace` for a new one, and neither took a folder or waited.

| option | verdict |
| --- | --- |
| One call that changes all or nothing | Each replacement agrees on its own time with the depots, and cannot be taken back once it has begun |
| Replace everything, since the same rules make no version | 3,000 programs would each be planned again, and `--plan` could say nothing |
| **Compare the texts and the versions of their imports, and change what differs** | chosen. It needs no new call, and is safe to run again |

A module is a file with no output, so there is no list to keep. A syntax error anywhere stops it before the first change.
After a refusal it goes on with what does not import that file, since one analyst's slip should not hold back the others. It then deletes nothing: the refused file may be a program under a new name.
