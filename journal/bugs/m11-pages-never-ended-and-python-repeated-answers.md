# M11: pages never ended, and Python repeated answers

**Found by** an independent, model-written test of the clients.

**Pages.** With `limit=1` and a filter, or with answers of 60 KB, `/rows` gave the same empty page for ever, and `export` hung.
A page first reads some answers again, or searches an index, and those steps counted against its budget. It now counts only the steps beyond its cursor, so every page gets further. `ReportsIT` shows it.
Bounding by bytes what is read again would be quicker, but would let more answers repeat after a change of node.

**Python.** `subscribe` remembered a million answers. Further ahead of progress than that, a change of node brought them all again, since each repeat pushed out the next.
It now keeps a digest of every answer in a temporary SQLite database, which spills to disk. Forgetting those that progress covers would not do, since a row can be derived again later. `PythonSubscriberIT` shows it.

**Cost.** That file grows for as long as the subscription lasts.
